package cli

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master"
)

const clusterIDVariable = "BELLSTORE_CLUSTER_ID"

func newMasterInitCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "init --dir DIR",
		Short: "Create a new cluster, and print its ID",
		Long: `Create a new cluster in the empty directory of one master, and print its ID.

Run it once, before that master starts. Give the ID to every node as --cluster-id.`,
		Args: cobra.NoArgs,
	}
	directory := command.Flags().String("dir", "", "empty `directory` of the first master")
	requireFlags(command, "dir")

	command.RunE = func(*cobra.Command, []string) error {
		// Neither a repeated deployment nor a copied environment file may create a second cluster beside a configured one.
		if text := strings.TrimSpace(os.Getenv(clusterIDVariable)); text != "" {
			return errcode.InvalidArgument.Errorf(`%s is %q, so that cluster exists: start the master without "init", or unset the variable to create another cluster`, clusterIDVariable, text)
		}
		cluster, err := master.InitializeCluster(*directory, new(nodeFlags).newLogger(output))
		if err != nil {
			return err
		}
		return output.printResult(map[string]any{"cluster_id": cluster}, cluster.String())
	}
	return command
}

func newMasterRecoverCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --dir DIR --cluster-id ID --endpoints SERVERS",
		Short: "Declare that one master replaces all earlier ones",
		Long: `Declare that the next master on DIR replaces all earlier masters of the cluster.

Run it after losing a majority of the masters' directories or addresses, or after restoring a backup.
Stop all masters, and run it on one: that with the newest log, if any is left. The servers keep running.
Then start all masters, and run "bellstore confirm-servers".`,
		Args: cobra.NoArgs,
	}
	var config master.RecoveryConfig
	flags := command.Flags()
	flags.StringVar(&config.Directory, "dir", "", "`directory` of one stopped master, with or without a log")
	addClusterIDFlag(flags, &config.Cluster, "`ID` of the cluster")
	addAddressListFlag(flags, &config.Endpoints, "endpoints", "addresses of running servers")
	flags.BoolVar(&config.IsForced, "force", false, "recover although most known servers do not answer")
	node := addNodeFlags(flags)
	requireFlags(command, "dir", clusterIDFlagName, "endpoints")

	command.RunE = func(*cobra.Command, []string) (err error) {
		if config.Security, err = node.loadSecurity(); err != nil {
			return err
		}
		config.Logger = node.newLogger(output)
		result, err := master.DeclareRecovery(command.Context(), config)
		if err != nil {
			return err
		}
		log := "an empty log"
		if result.HasLog {
			log = "its log"
		}
		return output.printResult(result, fmt.Sprintf("Declared a recovery of %s with %s. %d of %s answered.\nStart all masters, then run: bellstore confirm-servers",
			quoteIfNeeded(config.Directory), log, result.AnsweringServerCount, formatCount(result.KnownServerCount, "known server")))
	}
	return command
}
