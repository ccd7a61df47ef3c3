package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/discard"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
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
	return attachOperation(command, output, func(request *protocol.Operation, arguments []string) (err error) {
		request.AreOldMembersDestroyed, request.TrustsRestartedMembers = *areDestroyed, *trustsRestarted
		request.Volumes, err = parseVolumeIDs(arguments)
		return err
	})
}

func newDiscarder(output *printer, leader *leaderclient.Client, connection *connectionFlags) *discard.Discarder {
	return &discard.Discarder{
		Leader: leader, Timeout: connection.timeout,
		OnPermitWait: func(reason error) { output.printError(fmt.Errorf("waiting: %w", reason)) },
	}
}
