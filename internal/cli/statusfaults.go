package cli

import (
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// formatFaultTable returns "" without rows.
func formatFaultTable(header []any, rows [][]any, maxRowCount int) string {
	if len(rows) == 0 {
		return ""
	}
	return formatLimitedTable(header, rows, maxRowCount, "more row")
}

func formatFaults(unusableServers []protocol.ServerStatus, maxRowCount int) string {
	var rows [][]any
	for _, server := range unusableServers {
		rows = append(rows, []any{server.ID, server.Address, server.FaultTime.UTC().Format(time.RFC3339), formatRepairTime(server), server.FaultReason})
	}
	return formatFaultTable([]any{"UNUSABLE", "ADDRESS", "SINCE", "REPAIR", "REASON"}, rows, maxRowCount)
}

func formatFailedDirectories(directories []protocol.FailedDirectory, maxRowCount int) string {
	var rows [][]any
	for _, directory := range directories {
		rows = append(rows, []any{directory.Path, directory.Server.ID, directory.Server.Address, directory.Failure})
	}
	return formatFaultTable([]any{"FAILED DISK", "SERVER", "ADDRESS", "REASON"}, rows, maxRowCount)
}

func formatCutLinks(servers []protocol.ServerStatus, maxRowCount int) string {
	var rows [][]any
	for _, server := range servers {
		if len(server.CutPeers) == 0 {
			continue
		}
		targets := findServerAddress(servers, server.CutPeers[0])
		if otherCount := len(server.CutPeers) - 1; otherCount > 0 {
			targets += fmt.Sprintf(" and %d more", otherCount)
		}
		rows = append(rows, []any{server.Address, server.Rack, targets, server.CutReason})
	}
	return formatFaultTable([]any{"CUT LINKS FROM", "RACK", "TO", "REASON"}, rows, maxRowCount)
}
