package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func newDiskCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "disk",
		Short: "List, add and drain the disks of a running server",
		Long:  "List, add and drain the disks of a running server.\n\nSERVER is an ID or an address, and PATH is a directory on that server.",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newDiskListCommand(output), newDiskChangeCommand(output, protocol.AddDisk, protocol.DiskActive, &cobra.Command{
		Use:   "add SERVER PATH",
		Short: "Put an empty directory into service",
		Long: `Put an empty directory into service, also for later starts. The server fills it from its other disks.

PATH must exist, and be writable by the server. For a disk that is draining, this cancels the drain.`,
		Example: "  bellstore disk add 10.0.0.7:9310 /srv/disk13/bellstore",
	}, "return when the disk has its share of the server's shards"), newDiskChangeCommand(output, protocol.DrainDisk, protocol.DiskDrained, &cobra.Command{
		Use:   "drain SERVER PATH",
		Short: "Move the files of a disk to the server's others",
		Long: `Move the files of a disk to the server's others, and take it out of service, also for later starts.

The volumes whose logs it holds are sealed. A failed disk is given up at once, with its files.`,
		Example: "  bellstore disk drain 10.0.0.7:9310 /srv/disk3/bellstore --wait",
	}, "return when the disk can be removed"))
	return command
}

func newDiskListCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:               "list SERVER [PATH]",
		Short:             "Show the state, space and files of each disk",
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	connection := addConnectionFlags(command.Flags(), defaultAdminTimeout)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		server, err := openServerClient(command.Context(), connection, arguments[0])
		if err != nil {
			return err
		}
		defer server.close()
		disks, err := callServer(command.Context(), server, protocol.ListDisks, append(arguments, "")[1])
		if err != nil {
			return err
		}
		rows, reasons := [][]any{{"PATH", "ROLE", "STATE", "CAPACITY", "FREE", "SHARDS", "LOGS", "I/O ERRORS"}}, ""
		for _, disk := range *disks {
			capacity, free := formatBytes(disk.CapacityBytes), formatBytes(disk.FreeBytes)
			if disk.CapacityBytes == 0 {
				capacity, free = "unknown", "unknown"
			}
			rows = append(rows, []any{disk.Path, disk.Role, disk.State, capacity, free, disk.ShardCount, disk.LogCount, disk.IOErrorCount})
			if disk.Reason != "" {
				reasons += fmt.Sprintf("\n%s: %s", quoteIfNeeded(disk.Path), quoteIfNeeded(disk.Reason))
			}
		}
		return output.printResult(map[string]any{"server": server.peer.ID, "address": server.peer.Address, "disks": disks}, formatTable(rows)+reasons)
	}
	return command
}

// newDiskChangeCommand completes command, which calls method and may wait for finalState.
func newDiskChangeCommand(
	output *printer, method transport.Method[string, protocol.DiskStatus], finalState protocol.DiskState, command *cobra.Command, waitUsage string,
) *cobra.Command {
	command.Args, command.ValidArgsFunction = cobra.ExactArgs(2), cobra.NoFileCompletions
	connection := addConnectionFlags(command.Flags(), defaultAdminTimeout)
	shouldWait := command.Flags().Bool("wait", false, waitUsage)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		server, err := openServerClient(command.Context(), connection, arguments[0])
		if err != nil {
			return err
		}
		defer server.close()
		disk, err := callServer(command.Context(), server, method, arguments[1])
		if err == nil && *shouldWait {
			err = waitForDisk(command.Context(), output, server, disk, finalState)
		}
		if err != nil {
			return err
		}
		return output.printResult(disk, fmt.Sprintf("Disk %s of server %s is %s, and has %s.", quoteIfNeeded(disk.Path), server.peer.ID, disk.State, formatCount(disk.ShardCount, "shard")))
	}
	return command
}

// serverClient calls the operator methods of one server.
type serverClient struct {
	flags  *connectionFlags
	leader *leaderclient.Client
	peer   transport.Peer
	close  func()
}

// openServerClient asks the leader for the server with the ID or address name.
func openServerClient(ctx context.Context, flags *connectionFlags, name string) (*serverClient, error) {
	leader, closeLeader, err := flags.openLeaderClient(ctx)
	if err != nil {
		return nil, err
	}
	server := &serverClient{flags: flags, leader: leader, close: closeLeader}
	if err := server.findPeer(ctx, normalizeServerName(name)); err != nil {
		closeLeader()
		return nil, err
	}
	return server, nil
}

func (c *serverClient) findPeer(ctx context.Context, name string) error {
	peer, err := runRequest(ctx, c.flags, func(ctx context.Context) (*transport.Peer, error) {
		return leaderclient.Call(ctx, c.leader, protocol.FindServer, &name)
	})
	if err == nil {
		c.peer = *peer
	}
	return err
}

func callServer[Response any](ctx context.Context, server *serverClient, method transport.Method[string, Response], path string) (*Response, error) {
	response, err := runRequest(ctx, server.flags, func(ctx context.Context) (*Response, error) {
		return method.Call(ctx, server.leader.GetTransport(), server.peer, &path)
	})
	if err != nil {
		return nil, fmt.Errorf("server %s at %s: %w", server.peer.ID, server.peer.Address, err)
	}
	return response, nil
}
