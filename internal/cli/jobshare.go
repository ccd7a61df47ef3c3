package cli

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func newJobShareCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "job-share PERCENT",
		Short: "Speed up or slow down repairs and other jobs beside reads",
		Long: fmt.Sprintf(`Set the share of the servers' and disks' time that jobs get beside reads, from %d to %d percent of the default.

It applies within seconds to all repairs, seals, moves, compactions, scrubs and backups, also to running ones.
The masters store it, and "bellstore status" shows it. A higher share raises the latency of reads.`, protocol.MinJobSharePercent, protocol.MaxJobSharePercent),
		Example: "  bellstore job-share 200   # twice the default\n  bellstore job-share 100   # the default",
		Args:    cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(command.Flags(), defaultAdminTimeout)

	command.RunE = func(_ *cobra.Command, arguments []string) error {
		percent, err := strconv.Atoi(strings.TrimSuffix(arguments[0], "%"))
		if err != nil {
			return errcode.InvalidArgument.Errorf("PERCENT is %q, expected a whole number from %d to %d", arguments[0], protocol.MinJobSharePercent, protocol.MaxJobSharePercent)
		}
		share, err := callLeader(command.Context(), connection, protocol.SetJobShare, &protocol.JobShare{Percent: percent})
		if err != nil {
			return err
		}
		return output.printResult(share, fmt.Sprintf("Jobs get %d%% of their default share.", share.Percent))
	}
	return command
}

func describeTasks(status *protocol.ClusterStatus) string {
	text := fmt.Sprintf("%d running or queued", status.TaskCount)
	if percent := status.JobSharePercent; percent != 0 && percent != protocol.DefaultJobSharePercent {
		text += fmt.Sprintf(", with a job share of %d%%", percent)
	}
	return text
}

func listRepairRows(repair protocol.RepairStatus) [][]any {
	if repair.ShardCount == 0 {
		return nil
	}
	text := fmt.Sprintf("%s to rebuild in %s; ", formatBytes(repair.RemainingBytes), formatCount(repair.ShardCount, "shard"))
	if repair.RemainingSeconds == 0 {
		return [][]any{{"Repair", text + "no estimate until rebuilds make progress"}}
	}
	return [][]any{{"Repair", fmt.Sprintf("%sfull redundancy in about %s, at %s/s", text, time.Duration(repair.RemainingSeconds)*time.Second, formatBytes(repair.BytesPerSecond))}}
}
