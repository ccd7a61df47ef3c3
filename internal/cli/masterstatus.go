package cli

import (
	"cmp"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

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
