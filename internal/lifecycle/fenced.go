package lifecycle

import (
	"fmt"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
)

// planFencedVolume keeps every file until the volume is retired, and then drops all of them. The drops
// need no lease quorum, because a fenced volume never has members again.
func (p *pass) planFencedVolume() {
	isRetired := p.placement.State == clustermap.Retired
	switch p.placement.State {
	case clustermap.Salvaging:
		p.waitFor("bellstore salvage has not finished")
	case clustermap.Salvaged:
		p.waitFor("bellstore retire has not been run")
	default:
		for _, report := range p.reports {
			order := Order{Kind: OrderDrop, Server: report.Server, Replica: true, Journal: true}
			for _, shard := range report.Shards {
				order.Shards = append(order.Shards, shard.ShardCopy)
			}
			p.sendOrder(order)
			p.waitFor("server %s has not dropped its files", report.Server)
		}
	}
	for _, intent := range p.record.Intents {
		awaitsDrops := intent.Kind == protocol.OperationRetire || intent.Kind == protocol.OperationDrain
		if !isRetired || !awaitsDrops {
			p.failIntent(intent, fmt.Sprintf("the volume is %s", p.placement.State))
		} else if len(p.reports) == 0 {
			p.endIntent(intent, Outcome{})
		}
	}
}
