package node

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lease"
)

// bootQueryTimeout allows for a synced write on slow disks.
const bootQueryTimeout = 5 * time.Second

// StartBoot enters the node into Map with address, rack and a version above that of its known entry.
func (n *Node) StartBoot(address, rack string) {
	self := clustermap.Server{ID: n.ID, Address: address, Rack: rack}
	n.Boot = lease.NewBoot(n.Map, self, n.BootID, func() int64 { return time.Now().UnixNano() })
}

// ConfirmBoots runs a lease.BootQuery. After it has succeeded, Client refuses the replies of a replica
// whose successor may have taken uploads.
func (n *Node) ConfirmBoots(ctx context.Context, placement *clustermap.Placement) error {
	ctx, cancel := context.WithTimeout(ctx, bootQueryTimeout)
	defer cancel()
	type reply struct {
		server   clustermap.ServerID
		response *protocol.BootResponse
		err      error
	}
	query, replies, callCount := n.Boot.StartQuery(placement), make(chan reply, clustermap.ShardCount+1), 0
	for _, server := range placement.Holders() {
		if server != n.ID {
			callCount++
			go func() {
				response, err := protocol.ConfirmBoots.Call(ctx, n.Client, n.GetPeer(server), query.Request)
				replies <- reply{server, response, err}
			}()
		}
	}
	var lastErr error
	for range callCount {
		if received := <-replies; received.err != nil {
			lastErr = received.err
		} else if query.HandleReply(received.server, received.response) {
			return n.Boot.CheckCurrent()
		}
	}
	return errcode.Unavailable.Errorf("fewer than %d slots confirmed the boots of the replicas of volume %s: %v", clustermap.QuorumSize, placement.Volume, lastErr)
}
