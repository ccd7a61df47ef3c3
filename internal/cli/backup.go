package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// maxPrintedReasonCount bounds the lines of one wait, whose reason may name each volume in turn.
const maxPrintedReasonCount = 10

func newBackupCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "backup [--initialize] [--wait] | --stop",
		Short: "Start the continuous backup, show its state, or wait for it",
		Args:  cobra.NoArgs,
	}
	flags := command.Flags()
	connection := addConnectionFlags(flags, defaultAdminTimeout)
	initializes := flags.Bool("initialize", false, "create the backup in the empty directory or prefix of the nodes' --backup-url")
	isPreviousLost := flags.Bool("previous-is-lost", false, "with --initialize: the earlier backup at that URL is lost, and not just unmounted")
	shouldWait := flags.Bool("wait", false, "return when the backup has every upload and delete that is acknowledged now")
	stops := flags.Bool("stop", false, "state that the nodes run without --backup-url on purpose, so that the status and the alerts no longer expect a backup")
	command.AddCommand(newVerifyBackupCommand(output))

	command.RunE = func(*cobra.Command, []string) error {
		if *isPreviousLost && !*initializes {
			return errcode.InvalidArgument.Errorf("--previous-is-lost needs --initialize")
		}
		if *stops && (*initializes || *shouldWait) {
			return errcode.InvalidArgument.Errorf("--stop takes neither --initialize nor --wait")
		} else if *stops {
			if _, err := callLeader(command.Context(), connection, protocol.StopBackup, &protocol.Empty{}); err != nil {
				return err
			}
			return output.printResult(protocol.Empty{}, "The cluster has no backup now. The objects of the last one remain, with any photos that are deleted later.")
		}
		if *initializes {
			if _, err := callLeader(command.Context(), connection, protocol.InitializeBackup, &protocol.InitializeBackupRequest{IsPreviousLost: *isPreviousLost}); err != nil {
				return err
			}
		}
		status, err := flushBackup(command.Context(), output, connection, *shouldWait)
		if err != nil {
			return err
		}
		return output.printResult(status, "Backup: "+formatBackupStatus(status))
	}
	return command
}

func flushBackup(ctx context.Context, output *printer, connection *connectionFlags, shouldWait bool) (*protocol.BackupStatus, error) {
	leader, closeLeader, err := connection.openLeaderClient(ctx)
	if err != nil {
		return nil, err
	}
	defer closeLeader()
	var progress *progressBar
	if shouldWait {
		progress = output.startProgress("backup")
	}
	defer progress.removeBar()
	isPrinted := map[string]bool{"": true}
	for point, totalCount := (protocol.FlushPoint{}), 0; ; {
		response, err := runRequest(ctx, connection, func(ctx context.Context) (*protocol.FlushBackupResponse, error) {
			return leaderclient.Call(ctx, leader, protocol.FlushBackup, &point)
		})
		switch {
		case err != nil:
			return nil, err
		case response.Failure != "":
			return nil, errcode.Unavailable.Errorf("%s", response.Failure)
		case response.IsCovered || !shouldWait:
			return &response.Status, nil
		}
		if reason := cmp.Or(response.Status.Failure, response.Status.WaitReason); !isPrinted[reason] && len(isPrinted) <= maxPrintedReasonCount {
			isPrinted[reason] = true
			output.printError(errcode.Unavailable.Errorf("still waiting: %s", reason))
		}
		point, totalCount = response.Point, max(totalCount, response.Status.PendingVolumeCount)
		progress.setProgress(int64(totalCount-response.Status.PendingVolumeCount), int64(totalCount))
	}
}

func newRestoreCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --from (backup | peer) (--all | VOLUME...) [--old-members-destroyed] [--wait]",
		Short: "Restore an empty cluster or lost volumes from the backup or the peer site, with the same photo IDs",
		Long: `Restore from the backup at the nodes' --backup-url, or from the peer site, with the same photo IDs.

--all fills an empty cluster, which continues by itself after any interruption. Repeating it
waits for the remaining volumes, and imports the incomplete ones again.

A named volume must be unreadable or incomplete. It gets new members in place of those that are
down, and keeps the photos and the deletes that survive in the cluster.

A photo gives 503 until it is restored.`,
	}
	source := command.Flags().String("from", "", "where the photos are: backup or peer")
	requireFlags(command, "from")
	parseVolumes, areDestroyed := addVolumeSelection(command), addDestroyedFlag(command)
	acceptsLostDeletes := command.Flags().Bool("accept-lost-deletes", false, "restore from a peer site that has missed deletes, or a backup that covers no known time of the volumes; deleted photos may then return")
	parse := func(request *protocol.Operation, arguments []string) error {
		request.AcceptsLostDeletes = *acceptsLostDeletes
		if request.AreOldMembersDestroyed = *areDestroyed; *areDestroyed && len(arguments) == 0 {
			return errcode.InvalidArgument.Errorf("--old-members-destroyed needs at least one VOLUME")
		}
		if request.IsFromPeer = *source == "peer"; *source != "backup" && !request.IsFromPeer {
			return errcode.InvalidArgument.Errorf("--from is %q, expected backup or peer", *source)
		}
		return parseVolumes(request, arguments)
	}
	return attachOperation(command, output, parse)
}
