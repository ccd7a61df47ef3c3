package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/bulk"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/discard"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func addDestroyedFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("old-members-destroyed", false, "state that the members that are down will never run again; otherwise they may return deleted photos")
}

func newSalvageCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "salvage VOLUME... [--old-members-destroyed] [--wait]",
		Short: "Serve the surviving photos of unreadable volumes again, with the same photo IDs",
		Long: `Give unreadable volumes new members in place of those that are down, and encode what survives again.

The photos keep their IDs. A lost one gives 503, and is recovered if its servers return.
With a backup, "bellstore restore" also recovers those.`,
		Args: cobra.MinimumNArgs(1),
	}
	areDestroyed := addDestroyedFlag(command)
	trustsRestarted := command.Flags().Bool("trust-restarted-members", false, "state that no live member was restored from a copy of its disks or has lost files; otherwise deleted photos may return")
	acceptsLostDeletes := command.Flags().Bool("accept-lost-deletes", false, "serve the photos although too few journals know the deletes; deleted photos may then return")
	replacedPath := command.Flags().String("replaced-ids", "", "for volumes that an earlier release's salvage has fenced: `file` with the old IDs of the photos that were uploaded again, which are deleted; /dev/null for none")
	connection := addConnectionFlags(command.Flags(), defaultAdminTimeout)
	return attachOperationWithConnection(command, output, connection, func(request *protocol.Operation, arguments []string) (err error) {
		request.AreOldMembersDestroyed, request.TrustsRestartedMembers, request.AcceptsLostDeletes = *areDestroyed, *trustsRestarted, *acceptsLostDeletes
		if request.Volumes, err = parseVolumeIDs(arguments); err != nil || *replacedPath == "" {
			return err
		}
		request.AreReplacedIDsDeleted = true
		return deleteReplacedIDs(command.Context(), connection, *replacedPath, request.Volumes)
	})
}

func deleteReplacedIDs(ctx context.Context, connection *connectionFlags, path string, volumes []clustermap.VolumeID) error {
	file, err := os.Open(path)
	if err != nil {
		return errcode.InvalidArgument.Errorf("--replaced-ids: %v", err)
	}
	defer file.Close()
	ids, err := bulk.ReadAllIDs(ctx, file)
	if err != nil {
		return fmt.Errorf("--replaced-ids: %w", err)
	}
	if len(ids) == 0 {
		return nil
	}
	// A file of new IDs would delete nothing.
	if !slices.ContainsFunc(ids, func(id photoid.ID) bool { return slices.Contains(volumes, id.Volume) }) {
		return errcode.InvalidArgument.Errorf("--replaced-ids has no ID of these volumes in its first column: expected the old IDs, or /dev/null for none")
	}
	nodeClient, err := connection.openNodeClient(ctx)
	if err != nil {
		return err
	}
	defer nodeClient.Close()
	discarder := discard.Discarder{Leader: leaderclient.New(nodeClient, connection.endpoints), Timeout: connection.timeout}
	for _, volume := range volumes {
		if err := discarder.DeleteReplacedIDs(ctx, volume, ids); errors.Is(err, errcode.Unauthorized) {
			return fmt.Errorf("%w (--replaced-ids needs --key-file, and accepts no token)", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// openNodeClient returns a client that authenticates with the cluster key.
func (f *connectionFlags) openNodeClient(ctx context.Context) (*transport.Client, error) {
	config, err := f.buildConfig(ctx, auth.ScopeAdmin)
	security := getSecurity(config)
	if err == nil && f.keyFile != "" {
		security.Keys, err = auth.LoadKeyring(f.keyFile)
	}
	if err != nil {
		return nil, err
	}
	connections := transport.NewClient(transport.ClientConfig{Security: security})
	return connections, f.pinCluster(ctx, connections)
}

func newDiscarder(output *printer, leader *leaderclient.Client, connection *connectionFlags) *discard.Discarder {
	return &discard.Discarder{
		Leader: leader, Timeout: connection.timeout,
		OnPermitWait: func(reason error) { output.printError(fmt.Errorf("waiting: %w", reason)) },
	}
}
