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
	"github.com/bellhaven-photos/bellstore/internal/rules/tolerance"
)

const serverStateUp = "up"

func newStatusCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Tell whether the data is safe, and summarize the cluster",
		Long: `Tell whether the data is safe, and summarize the cluster.

The exit status is 0 with full redundancy, 3 if a volume is degraded, incomplete or stalled,
or depends on one rack although the racks allow otherwise, or a master, a disk, a link or a
server that is not drained has a fault, or the backup or the peer site fails or lags, or
"bellstore list" would fail, 4 if a volume is unreadable, and 1 if no leading master answers.`,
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
			formatFaults(status.ListUnusableServers(), *maxRowCount), formatFailedDirectories(status.ListFailedDirectories(), *maxRowCount),
			formatCutLinks(status.Servers, *maxRowCount), formatVolumesAtRisk(status.Volumes), formatOperations(status), formatTasks(status.Tasks)}
		sections = slices.DeleteFunc(sections, func(section string) bool { return section == "" })
		return cmp.Or(output.printResult(status, strings.Join(sections, "\n")), exitError)
	}
	return command
}

// judgeSafety returns the first lines of the status, and the exitCode that goes with them or nil.
func judgeSafety(status *protocol.ClusterStatus) (text string, exitError error) {
	verdict := tolerance.JudgeCluster(status)
	text = strings.Join(append([]string{strings.ToUpper(string(verdict.Health)) + ": " + verdict.Summary}, verdict.Notes...), "\n")
	switch verdict.Health {
	case protocol.Healthy:
		return text, nil
	case protocol.Unreadable:
		return text, exitUnreadable
	default:
		return text, exitDegraded
	}
}

func describePhotos(status *protocol.ClusterStatus) string {
	text := fmt.Sprintf("%s in %s, and %s of deleted ones that await compaction",
		markEstimate(formatCount(status.PhotoCount, "live photo"), status.IsPhotoCountEstimated),
		formatBytes(status.NeedleBytes-status.GarbageBytes), formatBytes(status.GarbageBytes))
	if count := status.VolumeCounts.UnknownSize; count > 0 {
		text += "; an unknown number more in " + formatCount(count, "volume")
	}
	return text
}

func describeRacks(racks protocol.RackStatus) string {
	if racks.DependentVolumeCount == 0 {
		return "every volume survives the loss of any one"
	}
	return fmt.Sprintf("the loss of one can make %s unreadable: %s", formatCount(racks.DependentVolumeCount, "volume"), racks.Reason)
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
	return formatTable(append([][]any{
		{"Masters", fmt.Sprintf("%d of %d up (leader %s)", len(status.Masters)-status.CountDownMasters(), len(status.Masters), status.Leader)},
		{"Servers", fmt.Sprintf("%d of %d live", liveCount, len(status.Servers))},
		{"Racks", describeRacks(status.Racks)},
		{"Volumes", fmt.Sprintf("%d writable, %d sealing, %d sealed", counts.Writable, counts.Sealing, counts.Sealed)},
		{"Uploads", uploads},
		{"Photos", describePhotos(status)},
		{"Disks", fmt.Sprintf("%s stored, %s of raw space free", formatBytes(storedBytes), formatBytes(status.FreeBytes))},
		{"Tasks", describeTasks(status)},
	}, slices.Concat(listRepairRows(status.Repair), listBackupRows(status.Backup), listSiteRows(status.Site))...))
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
	header := []any{"SERVER", "ADDRESS", "RACK", "STATE", "SHARDS", "REPLICAS", "STORED", "FREE", "VERSION", "KEY"}
	return formatLimitedTable(header, slices.Concat(abnormalRows, normalRows), maxRowCount, "more server")
}

// formatLimitedTable counts the rows beyond maxRowCount as omittedNoun.
func formatLimitedTable(header []any, rows [][]any, maxRowCount int, omittedNoun string) string {
	text := formatTable(append([][]any{header}, rows[:min(len(rows), maxRowCount)]...))
	if omittedCount := len(rows) - maxRowCount; omittedCount > 0 {
		text += fmt.Sprintf("(%s; raise --limit to list them)\n", formatCount(omittedCount, omittedNoun))
	}
	return text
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
