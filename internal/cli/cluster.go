package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/master"
	"github.com/bellhaven-photos/bellstore/internal/server"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	defaultLocalVolumeSize = 256 << 20
	processPollInterval    = 200 * time.Millisecond
)

func newClusterCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Run a whole cluster on this machine",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newClusterUpCommand(output))
	return command
}

func newClusterUpCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a local cluster and stay in the foreground",
		Long: `Start each node as its own process, on consecutive loopback ports with the masters first.

An existing directory is reopened with its previous node counts and base port, and a higher --servers adds servers.
A node that exits is not restarted: DIR/cluster.json holds its command line.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	directory := flags.String("dir", "bellstore-data", "`directory` for the data and logs of all nodes")
	layout := addLayoutFlags(flags)
	var nodeFlagSet, masterFlagSet, serverFlagSet pflag.FlagSet
	node := addNodeFlags(&nodeFlagSet)
	hasS3 := flags.Bool("s3", false, "also start "+s3Program+" on the next port, with a SQLite index in DIR/s3")
	siteCount := addSiteCountFlag(flags)
	var masterConfig master.Config
	addBackupFlag(&nodeFlagSet, &masterConfig.Backup)
	addMasterTuningFlags(&masterFlagSet, &masterConfig, defaultLocalVolumeSize)
	addServerTuningFlags(&serverFlagSet, new(server.Config))
	for _, roleFlagSet := range []*pflag.FlagSet{&masterFlagSet, &serverFlagSet} {
		roleFlagSet.AddFlagSet(&nodeFlagSet)
		flags.AddFlagSet(roleFlagSet)
	}

	command.RunE = func(*cobra.Command, []string) error {
		security, err := node.loadSecurity()
		if err != nil {
			return err
		}
		if err := layout.mergeSaved(*directory, flags); err != nil {
			return err
		}
		binary, err := os.Executable()
		if err != nil {
			return err
		}
		var s3Binary string
		if *hasS3 {
			if s3Binary, err = findS3Program(binary); err != nil {
				return err
			}
		}
		config := localcluster.Config{
			Binary:          binary,
			Directory:       *directory,
			ServerCount:     layout.ServerCount,
			MasterCount:     layout.MasterCount,
			RackCount:       layout.RackCount,
			BasePort:        layout.BasePort,
			VolumeSize:      masterConfig.VolumeSize,
			KeyFile:         node.keyFile,
			TLS:             security.TLS,
			MasterArguments: listForwardedArguments(&masterFlagSet),
			ServerArguments: listForwardedArguments(&serverFlagSet),
		}
		if *siteCount != 1 || hasSiteDirectories(*directory) {
			return runSites(command.Context(), output, flags, layout, config, node, s3Binary)
		}
		return runCluster(command.Context(), output, layout, config, node, s3Binary)
	}
	return command
}

// listForwardedArguments returns the flags that were set, except those that localcluster passes itself.
func listForwardedArguments(flags *pflag.FlagSet) (arguments []string) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed && flag.Name != "key-file" && flag.Name != "volume-size" {
			arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	return arguments
}

// runCluster starts no S3 gateway if s3Binary is empty.
func runCluster(ctx context.Context, output *printer, layout *clusterLayout, config localcluster.Config, node *nodeFlags, s3Binary string) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go cancelWhenGoRunExits(ctx, cancel)

	cluster, err := localcluster.Start(ctx, config)
	if err != nil {
		return explainStartError(err)
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	layout.Cluster = cluster.ID()
	if err := layout.save(config.Directory); err != nil {
		return err
	}
	return serveCluster(ctx, output, cluster, config.Binary, node, s3Binary)
}

func explainStartError(err error) error {
	if errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("%w\nStop the program that uses it, or choose other ports with --base-port", err)
	}
	return err
}

// serveCluster prints the banner of a started cluster, and returns when ctx ends.
func serveCluster(ctx context.Context, output *printer, cluster *localcluster.Cluster, binary string, node *nodeFlags, s3Binary string) (err error) {
	var gateway *localS3
	if s3Binary != "" {
		if gateway, err = startLocalS3(ctx, cluster, s3Binary, node); err != nil {
			return fmt.Errorf("start the S3 gateway: %w", err)
		}
		defer func() { err = errors.Join(err, gateway.process.Kill()) }()
	}
	if err := printBanner(output, cluster, binary, node, gateway); err != nil {
		return err
	}
	reportExitedNodes(ctx, output, cluster)
	return nil
}

// cancelWhenGoRunExits calls cancel if the parent process is the go command and exits, because
// "go run" does not forward SIGTERM. Any other parent, such as a shell that used nohup, may exit.
func cancelWhenGoRunExits(ctx context.Context, cancel context.CancelFunc) {
	parentID := os.Getppid()
	if parentPath, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", parentID)); err != nil || filepath.Base(parentPath) != "go" {
		return
	}
	for wait.Sleep(ctx, processPollInterval) {
		if os.Getppid() != parentID {
			cancel()
		}
	}
}

// reportExitedNodes prints a line for each node that exits, until ctx ends.
func reportExitedNodes(ctx context.Context, output *printer, cluster *localcluster.Cluster) {
	running := append(cluster.Masters(), cluster.Servers()...)
	for wait.Sleep(ctx, processPollInterval) {
		running = slices.DeleteFunc(running, func(node *localcluster.Node) bool {
			hasExited := !cluster.IsRunning(node)
			if hasExited {
				output.printItemError(node.Name(), fmt.Errorf("process %d on %s exited; its log is %s", node.PID, node.Address, cluster.LogPath(node)))
			}
			return hasExited
		})
	}
}
