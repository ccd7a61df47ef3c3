package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

const defaultTokenLifetime = 30 * 24 * time.Hour

func newKeygenCommand(output *printer) *cobra.Command {
	return &cobra.Command{
		Use:   "keygen FILE",
		Short: "Write a new cluster key",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			path := arguments[0]
			if err := auth.GenerateKeyFile(path); err != nil {
				return err
			}
			return output.printResult(map[string]string{"key_file": path}, "Wrote a new cluster key to "+quoteIfNeeded(path))
		},
	}
}

func newTokenCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:     "token --key-file FILE --scope SCOPE",
		Short:   "Print a bearer token",
		Example: "  export BELLSTORE_TOKEN=$(bellstore token --key-file cluster.key --scope write)",
		Args:    cobra.NoArgs,
	}
	keyFile := command.Flags().String("key-file", "", "cluster key `file`")
	scopeName := command.Flags().String("scope", "", "read, upload, write, shards, site or admin")
	var cluster clustermap.ClusterID
	addClusterIDFlag(command.Flags(), &cluster, "restrict the token, and the clients that use it, to the cluster with this `ID`")
	var lifetime time.Duration
	addDurationFlag(command.Flags(), &lifetime, "lifetime", defaultTokenLifetime, "time until the token expires")
	requireFlags(command, "key-file", "scope")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("scope",
		cobra.FixedCompletions([]string{"read", "upload", "write", "shards", "site", "admin"}, cobra.ShellCompDirectiveNoFileComp)))

	command.RunE = func(*cobra.Command, []string) error {
		scope, err := auth.ParseScope(*scopeName)
		if err != nil {
			return err
		}
		expiryTime := time.Now().Add(lifetime).UTC().Truncate(time.Second)
		token, err := issueToken(*keyFile, cluster, scope, lifetime)
		if err != nil {
			return err
		}
		return output.printResult(map[string]any{"token": token, "scope": scope, "expires_at": expiryTime}, token)
	}
	return command
}

func newCACommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "ca --key-file FILE",
		Short: "Print the CA certificates that verify the nodes",
		Long: `Print the CA certificate of each key in the key file as PEM, for curl, nginx, Prometheus and clients without a token.

The output holds no secret. Export it again after each change of the key file.`,
		Example: "  bellstore ca --key-file cluster.key > ca.crt",
		Args:    cobra.NoArgs,
	}
	keyFile := command.Flags().String("key-file", "", "cluster key `file`")
	requireFlags(command, "key-file")

	command.RunE = func(*cobra.Command, []string) error {
		keyring, err := auth.LoadKeyring(*keyFile)
		if err != nil {
			return err
		}
		bundle := string(keyring.ExportAuthorities())
		return output.printResult(map[string]string{"certificates": bundle}, strings.TrimSpace(bundle))
	}
	return command
}

func issueToken(keyFile string, cluster clustermap.ClusterID, scope auth.Scope, lifetime time.Duration) (string, error) {
	keyring, err := auth.LoadKeyring(keyFile)
	if err != nil {
		return "", err
	}
	return keyring.IssueToken(cluster, scope, lifetime)
}
