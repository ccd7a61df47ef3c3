package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// operationParser fills request from the positional arguments and flags of its command.
type operationParser func(request *protocol.Operation, arguments []string) error

func newOperationCommands(output *printer) []*cobra.Command {
	return []*cobra.Command{
		newVolumeCommand(output, protocol.OperationSeal, "Convert writable volumes into 14 shards"),
		newVolumeCommand(output, protocol.OperationScrub, "Verify the checksums of volumes, and repair any damage"),
		newVolumeCommand(output, protocol.OperationCompact, "Reclaim the space of deleted photos in sealed volumes"),
		newAcknowledgeCommand(output),
		newVolumeCommand(output, protocol.OperationAcceptRollback, "Serve volumes from rolled-back disks, although deleted photos may return"),
		newMoveCommand(output),
		newRebalanceCommand(output),
		newDrainCommand(output),
		newConfirmServersCommand(output),
		newRetireCommand(output),
	}
}

func newVolumeCommand(output *printer, kind protocol.OperationKind, summary string) *cobra.Command {
	command := &cobra.Command{Use: string(kind) + " (--all | VOLUME...)", Short: summary}
	return attachOperation(command, output, addVolumeSelection(command))
}

func addVolumeSelection(command *cobra.Command) operationParser {
	selectsAll := command.Flags().Bool("all", false, "select every volume")
	return func(request *protocol.Operation, arguments []string) (err error) {
		if *selectsAll == (len(arguments) > 0) {
			return errcode.InvalidArgument.Errorf("give either --all or at least one VOLUME")
		}
		request.All = *selectsAll
		request.Volumes, err = parseVolumeIDs(arguments)
		return err
	}
}

func newAcknowledgeCommand(output *printer) *cobra.Command {
	command := &cobra.Command{Use: "acknowledge (--all | VOLUME...)", Short: "Accept the loss of photos in volumes that are incomplete, or have lost all 3 replicas"}
	parseVolumes := addVolumeSelection(command)
	dropsFiles := command.Flags().Bool("drop-files", false, "also drop the damaged files that are kept for those photos, which cannot be undone")
	return attachOperation(command, output, func(request *protocol.Operation, arguments []string) error {
		request.IsForced = *dropsFiles
		return parseVolumes(request, arguments)
	})
}

func newMoveCommand(output *printer) *cobra.Command {
	command := &cobra.Command{Use: "move VOLUME SHARD_INDEX --to SERVER", Short: "Move one shard to another server", Args: cobra.ExactArgs(2)}
	target := command.Flags().String("to", "", "ID or address of the target `server`")
	requireFlags(command, "to")
	return attachOperation(command, output, func(request *protocol.Operation, arguments []string) (err error) {
		request.ShardIndex, err = strconv.Atoi(strings.TrimSpace(arguments[1]))
		if err != nil || request.ShardIndex < 0 || request.ShardIndex >= clustermap.ShardCount {
			return errcode.InvalidArgument.Errorf("SHARD_INDEX is %q, but must be from 0 to %d", arguments[1], clustermap.ShardCount-1)
		}
		request.Server = normalizeServerName(*target)
		request.Volumes, err = parseVolumeIDs(arguments[:1])
		return err
	})
}

func newRebalanceCommand(output *printer) *cobra.Command {
	command := &cobra.Command{Use: "rebalance", Short: "Even out shards over servers and racks", Args: cobra.NoArgs}
	fraction := command.Flags().Float64("fraction", 0, "move this share of all shards, such as 0.05, even if balanced")
	return attachOperation(command, output, func(request *protocol.Operation, _ []string) error {
		if isInRange := *fraction >= 0 && *fraction <= 1; !isInRange {
			return errcode.InvalidArgument.Errorf("--fraction is %v, but must be from 0 to 1", *fraction)
		}
		request.Fraction = *fraction
		return nil
	})
}

func newDrainCommand(output *printer) *cobra.Command {
	command := &cobra.Command{Use: "drain SERVER", Short: "Move all data off a server, given by ID or address", Args: cobra.ExactArgs(1)}
	shouldCancel := command.Flags().Bool("cancel", false, "stop the drain, and let the server take shards again, under a new ID if the drain has finished")
	return attachOperation(command, output, func(request *protocol.Operation, arguments []string) error {
		if *shouldCancel {
			request.Kind = protocol.OperationCancelDrain
		}
		request.Server = normalizeServerName(arguments[0])
		return nil
	})
}

func newRetireCommand(output *printer) *cobra.Command {
	command := &cobra.Command{Use: "retire VOLUME... --discard-unsalvaged", Short: "Give up volumes that can be neither restored nor salvaged, and delete their files", Args: cobra.MinimumNArgs(1)}
	isForced := command.Flags().Bool("discard-unsalvaged", false, "state that every photo of the volumes is lost for good")
	return attachOperation(command, output, func(request *protocol.Operation, arguments []string) (err error) {
		request.IsForced = *isForced
		request.Volumes, err = parseVolumeIDs(arguments)
		return err
	})
}

func parseVolumeIDs(arguments []string) ([]clustermap.VolumeID, error) {
	volumes := make([]clustermap.VolumeID, len(arguments))
	for index, argument := range arguments {
		// The error omits the argument, which may be a photo ID given by mistake.
		if volumes[index].UnmarshalText([]byte(argument)) != nil {
			return nil, errcode.InvalidArgument.Errorf("argument %d is not a volume ID of 8 hexadecimal digits; 'bellstore locate ID' prints a photo's volume", index+1)
		}
	}
	return volumes, nil
}

// attachOperation makes command start the operation whose kind is the command's name.
func attachOperation(command *cobra.Command, output *printer, parse operationParser) *cobra.Command {
	return attachOperationWithConnection(command, output, addConnectionFlags(command.Flags(), defaultAdminTimeout), parse)
}

func attachOperationWithConnection(command *cobra.Command, output *printer, connection *connectionFlags, parse operationParser) *cobra.Command {
	shouldWait := command.Flags().Bool("wait", false, "return when the work is committed and its sources are dropped")
	command.ValidArgsFunction = cobra.NoFileCompletions

	command.RunE = func(_ *cobra.Command, arguments []string) error {
		request := &protocol.Operation{Kind: protocol.OperationKind(command.Name())}
		if err := parse(request, arguments); err != nil {
			return err
		}
		leader, closeLeader, err := connection.openLeaderClient(command.Context())
		if err != nil {
			return err
		}
		defer closeLeader()
		var status *protocol.OperationStatus
		if request.Kind == protocol.OperationRetire && request.IsForced {
			status, err = newDiscarder(output, leader, connection).DiscardVolumes(command.Context(), request)
		} else {
			status, err = runRequest(command.Context(), connection, func(ctx context.Context) (*protocol.OperationStatus, error) {
				return leaderclient.StartOperation(ctx, leader, request)
			})
		}
		if err == nil && *shouldWait && !status.IsDone {
			progress := output.startProgress(command.Name())
			showProgress := func(status *protocol.OperationStatus) {
				progress.setProgress(int64(status.DoneCount), int64(status.TotalCount))
			}
			showProgress(status)
			status, err = leaderclient.WaitForOperation(command.Context(), leader, request, showProgress)
			progress.removeBar()
		}
		if err == nil && *shouldWait && request.IsFromPeer && request.All {
			// The operation covers the unreadable volumes. The others may lack photos too.
			_, err = waitForSites(command.Context(), output, connection, command.Name())
		}
		if err != nil && status != nil {
			// A failed restore has changed volumes too.
			return fmt.Errorf("%w%s", err, strings.ReplaceAll(describeRestore(request, status), "\n", ". "))
		} else if err != nil {
			return err
		}
		return output.printResult(status, formatOperation(request.Kind, status)+describeRestore(request, status))
	}
	return command
}

func formatOperation(kind protocol.OperationKind, status *protocol.OperationStatus) string {
	if kind == protocol.OperationCancelDrain {
		return "The server is not draining, and takes shards again. If a drain had finished, it does so under a new ID."
	}
	unit := "volume"
	if kind == protocol.OperationMove || kind == protocol.OperationRebalance || kind == protocol.OperationDrain {
		unit = "shard move"
	}
	if !status.IsDone {
		return fmt.Sprintf("Started %s: %s. 'bellstore status' shows the progress.", kind, formatCount(status.TotalCount, unit))
	}
	text := fmt.Sprintf("Finished %s: %s", kind, formatCount(status.DoneCount, unit))
	if kind == protocol.OperationScrub {
		text += fmt.Sprintf(", %s found", formatCount(status.CorruptFileCount, "corrupt file"))
	}
	return text + "."
}
