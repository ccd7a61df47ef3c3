package cli

import (
	"cmp"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func countDownMasters(masters []protocol.MasterStatus) (downCount int) {
	for _, master := range masters {
		if master.Role == protocol.RoleDown {
			downCount++
		}
	}
	return downCount
}

func formatMasters(masters []protocol.MasterStatus) string {
	rows := [][]any{{"MASTER", "STATE", "VERSION", "KEY"}}
	for _, master := range masters {
		rows = append(rows, append([]any{master.Address, master.Role}, listInfoCells(master.NodeInfo)...))
	}
	return formatTable(rows)
}

func listInfoCells(info protocol.NodeInfo) []any {
	return []any{cmp.Or(info.ProgramVersion, "-"), cmp.Or(info.SigningKeyID, "-")}
}
