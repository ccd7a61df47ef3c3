package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// findServerAddress returns the ID of a server whose address is unknown.
func findServerAddress(servers []protocol.ServerStatus, id clustermap.ServerID) string {
	if index := slices.IndexFunc(servers, func(server protocol.ServerStatus) bool { return server.ID == id && server.Address != "" }); index >= 0 {
		return servers[index].Address
	}
	return id.String()
}

func formatRecoverySteps(status *protocol.ClusterStatus, maxRowCount int) string {
	if status.VolumeCounts.Unreadable == status.VolumeCounts.Unrestored {
		return ""
	}
	warning := "Do not erase or replace the disks of unusable servers: they hold the only copies of the missing shards.\n"
	if len(status.RecoverySteps) == 0 {
		return warning
	}
	rows := [][]any{{"BRING BACK FIRST", "UNREADABLE VOLUMES AFTERWARDS"}}
	for _, step := range status.RecoverySteps[:min(len(status.RecoverySteps), maxRowCount)] {
		rows = append(rows, []any{findServerAddress(status.Servers, step.Server), step.UnreadableCount})
	}
	return warning + formatTable(rows)
}

func formatRepairTime(server protocol.ServerStatus) string {
	switch delay := time.Until(server.RepairTime).Round(time.Second); {
	case server.RepairTime.IsZero() && server.UnreadableVolumeCount > 0:
		return "needs servers to return"
	case server.RepairTime.IsZero():
		return "not needed"
	case server.LacksRepairTarget:
		return "needs another server"
	case delay > 0:
		return "starts within " + delay.String()
	default:
		return "due"
	}
}

func formatOperations(status *protocol.ClusterStatus) string {
	operations := slices.Concat(status.Operations, status.FailedOperations)
	if len(operations) == 0 {
		return ""
	}
	rows := [][]any{{"OPERATION", "PROGRESS", "TIME LEFT", "REASON"}}
	for _, operation := range operations {
		name, timeLeft := string(operation.Kind), "unknown"
		if operation.Server != 0 {
			name += " " + findServerAddress(status.Servers, operation.Server)
		} else if operation.IsAutomatic {
			name += " (automatic)"
		}
		if operation.Failure != "" {
			timeLeft = "failed"
		} else if operation.RemainingSeconds > 0 {
			timeLeft = "about " + (time.Duration(operation.RemainingSeconds) * time.Second).String()
		}
		total := markEstimate(fmt.Sprint(operation.TotalCount), operation.IsTotalEstimated)
		rows = append(rows, []any{name, fmt.Sprintf("%d of %s", operation.DoneCount, total), timeLeft, cmp.Or(operation.Failure, operation.WaitReason)})
	}
	return formatTable(rows)
}

func markEstimate(text string, isEstimate bool) string {
	if isEstimate {
		return "about " + text
	}
	return text
}
