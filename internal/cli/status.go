package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const serverStateUp = "up"

func newStatusCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Tell whether the data is safe, and summarize the cluster",
		Long: `Tell whether the data is safe, and summarize the cluster.

The exit status is 0 with full redundancy, 3 if a volume is degraded, incomplete or stalled,
a master is down, or a server that is not drained is unusable, 4 if a volume is unreadable,
and 1 if no leading master answers.`,
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(command.Flags(), defaultAdminTimeout)
	maxRowCount := command.Flags().Int("limit", 20, "most rows in each table")

	command.RunE = func(*cobra.Command, []string) error {
		if *maxRowCount < 1 {
			return errcode.InvalidArgument.Errorf("--limit is %d, but must be positive", *maxRowCount)
		}
		request := &protocol.StatusRequest{MaxVolumeCount: *maxRowCount, MaxTaskCount: *maxRowCount, MaxEventCount: *maxRowCount}
		status, err := callLeader(command.Context(), connection, protocol.GetStatus, request)
		if err != nil {
			return err
		}
		verdict, exitError := judgeSafety(status)
		sections := []string{verdict + "\n", formatRecoverySteps(status, *maxRowCount), formatSummary(status), formatMasters(status.MasterStatuses), formatServers(status.Servers, *maxRowCount),
			formatFaults(status.Servers, *maxRowCount), formatVolumesAtRisk(status.Volumes), formatOperations(status), formatTasks(status.Tasks)}
		sections = slices.DeleteFunc(sections, func(section string) bool { return section == "" })
		return cmp.Or(output.printResult(status, strings.Join(sections, "\n")), exitError)
	}
	return command
}

// judgeSafety returns the first line of the status, and the exitCode that goes with it or nil.
func judgeSafety(status *protocol.ClusterStatus) (verdict string, exitError error) {
	counts, unusableCount := status.VolumeCounts, len(listUnusableServers(status.Servers))
	downMasterCount := countDownMasters(status.MasterStatuses)
	switch {
	case status.Health == protocol.Unreadable:
		return fmt.Sprintf("UNREADABLE: photos in %s cannot be read until servers return.", formatCount(counts.Unreadable, "volume")), exitUnreadable
	case status.Health == protocol.Degraded && counts.MayLackPhotos > 0:
		return fmt.Sprintf("DEGRADED: %s may lack photos, and redundancy is reduced in %s. %s",
			formatCount(counts.MayLackPhotos, "volume"), formatCount(counts.Degraded, "volume"), formatTolerance(status.FailureTolerance)), exitDegraded
	case status.Health == protocol.Degraded:
		return fmt.Sprintf("DEGRADED: all data is readable, with reduced redundancy in %s. %s",
			formatCount(counts.Degraded, "volume"), formatTolerance(status.FailureTolerance)), exitDegraded
	case status.Health == protocol.Incomplete:
		return fmt.Sprintf("INCOMPLETE: %s may lack photos. Bring lost servers back, or accept the loss with 'bellstore acknowledge'. %s",
			formatCount(counts.Incomplete, "volume"), formatTolerance(status.FailureTolerance)), exitDegraded
	case unusableCount > 0:
		return fmt.Sprintf("DEGRADED: all data has full redundancy, but the cluster has %s. %s",
			formatCount(unusableCount, "unusable server"), formatTolerance(status.FailureTolerance)), exitDegraded
	case downMasterCount > 0:
		return fmt.Sprintf("DEGRADED: all data has full redundancy, but the leader cannot reach %s. %s",
			formatCount(downMasterCount, "master"), formatTolerance(status.FailureTolerance)), exitDegraded
	case counts.Stalled > 0:
		return fmt.Sprintf("DEGRADED: all data has full redundancy, but work on %s makes no progress. %s",
			formatCount(counts.Stalled, "volume"), formatTolerance(status.FailureTolerance)), exitDegraded
	case counts.Writable+counts.Sealing+counts.Sealed == 0:
		return "HEALTHY: the cluster has no volumes yet.", nil
	default:
		return "HEALTHY: all data is safe, with full redundancy. " + formatTolerance(status.FailureTolerance), nil
	}
}

func formatTolerance(failureCount int) string {
	if failureCount <= 0 {
		return "One more server failure can make a volume unreadable."
	}
	return fmt.Sprintf("Every volume survives %s.", formatCount(failureCount, "more server failure"))
}

func formatSummary(status *protocol.ClusterStatus) string {
	var liveCount int
	var storedBytes int64
	for _, server := range status.Servers {
		if server.IsLive {
			liveCount++
			storedBytes += server.StoredBytes
		}
	}
	counts := status.VolumeCounts
	uploads := "accepted by " + formatCount(counts.AcceptingUploads, "volume")
	if status.PoolFailure != "" {
		uploads += "; cannot create more: " + status.PoolFailure
	}
	return formatTable([][]any{
		{"Masters", fmt.Sprintf("%d of %d up (leader %s)", len(status.Masters)-countDownMasters(status.MasterStatuses), len(status.Masters), status.Leader)},
		{"Servers", fmt.Sprintf("%d of %d live", liveCount, len(status.Servers))},
		{"Volumes", fmt.Sprintf("%d writable, %d sealing, %d sealed", counts.Writable, counts.Sealing, counts.Sealed)},
		{"Uploads", uploads},
		{"Photos", fmt.Sprintf("%s in %s, and %s of deleted ones that await compaction",
			markEstimate(formatCount(status.PhotoCount, "live photo"), status.IsPhotoCountEstimated),
			formatBytes(status.NeedleBytes-status.GarbageBytes), formatBytes(status.GarbageBytes))},
		{"Disks", fmt.Sprintf("%s stored, %s of raw space free", formatBytes(storedBytes), formatBytes(status.FreeBytes))},
		{"Tasks", fmt.Sprintf("%d running or queued", status.TaskCount)},
	})
}

func describeServerState(server protocol.ServerStatus) string {
	switch {
	case !server.IsLive:
		return string(cmp.Or(server.Fault, "registering"))
	case slices.ContainsFunc(server.Directories, func(directory clustermap.DirectoryReport) bool { return directory.Failure != "" }):
		return "failed disk"
	case server.IsDrained:
		return "drained"
	case server.IsDraining:
		return "draining"
	case !server.IsReady:
		return "catching up"
	default:
		return serverStateUp
	}
}

// formatServers lists the servers that need attention first, so that the row limit does not hide them.
func formatServers(servers []protocol.ServerStatus, maxRowCount int) string {
	servers = slices.SortedFunc(slices.Values(servers), func(a, b protocol.ServerStatus) int {
		return cmp.Or(cmp.Compare(a.Rack, b.Rack), cmp.Compare(a.Address, b.Address))
	})
	var abnormalRows, normalRows [][]any
	for _, server := range servers {
		state := describeServerState(server)
		row := []any{server.ID, server.Address, server.Rack, state, server.ShardCount, server.ReplicaCount,
			formatBytes(server.StoredBytes), formatBytes(server.FreeBytes)}
		if server.Fault == protocol.FaultDown {
			row = append(row[:len(row)-2], "-", "-")
		}
		row = append(row, listInfoCells(server.NodeInfo)...)
		if state == serverStateUp {
			normalRows = append(normalRows, row)
		} else {
			abnormalRows = append(abnormalRows, row)
		}
	}
	header := [][]any{{"SERVER", "ADDRESS", "RACK", "STATE", "SHARDS", "REPLICAS", "STORED", "FREE", "VERSION", "KEY"}}
	rows := slices.Concat(header, abnormalRows, normalRows)
	if omittedCount := len(servers) - maxRowCount; omittedCount > 0 {
		return formatTable(rows[:1+maxRowCount]) + fmt.Sprintf("(%s; raise --limit to list them)\n", formatCount(omittedCount, "more server"))
	}
	return formatTable(rows)
}

func listUnusableServers(servers []protocol.ServerStatus) []protocol.ServerStatus {
	return slices.DeleteFunc(slices.Clone(servers), func(server protocol.ServerStatus) bool { return server.Fault == "" })
}

func formatFaults(servers []protocol.ServerStatus, maxRowCount int) string {
	servers = listUnusableServers(servers)
	if len(servers) == 0 {
		return ""
	}
	rows := [][]any{{"UNUSABLE", "ADDRESS", "SINCE", "REPAIR", "REASON"}}
	for _, server := range servers[:min(len(servers), maxRowCount)] {
		rows = append(rows, []any{server.ID, server.Address, server.FaultTime.UTC().Format(time.RFC3339), formatRepairTime(server.RepairTime), server.FaultReason})
	}
	return formatTable(rows)
}

func formatVolumesAtRisk(volumes []protocol.VolumeStatus) string {
	rows := [][]any{{"VOLUME", "STATE", "HEALTH", "MEMBERS", "SHARDS", "REPLICAS", "WAITING FOR"}}
	for _, volume := range volumes {
		if volume.Health != protocol.Healthy || volume.WaitReason != "" {
			rows = append(rows, []any{volume.Volume, volume.State, volume.Health, volume.MemberCount, volume.ShardCount, volume.ReplicaCount, volume.WaitReason})
		}
	}
	if len(rows) == 1 {
		return ""
	}
	return formatTable(rows)
}

func formatTasks(tasks []protocol.TaskStatus) string {
	if len(tasks) == 0 {
		return ""
	}
	rows := [][]any{{"TASK", "VOLUME", "PROGRESS", "AGE", "REASON"}}
	for _, task := range tasks {
		rows = append(rows, []any{task.Kind, task.Volume, formatBytes(task.DoneBytes) + " of " + formatBytes(task.TotalBytes),
			time.Since(task.StartTime).Round(time.Second), task.Reason})
	}
	return formatTable(rows)
}
