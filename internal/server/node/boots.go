package node

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
)

// bootQueryTimeout allows for a synced write on slow disks.
const bootQueryTimeout = 5 * time.Second

// StartBoot enters the node into Map with address, rack and a version above that of its known entry.
// earlierVersions is that of readbarrier.NewBoot.
func (n *Node) StartBoot(address, rack string, earlierVersions ...uint64) {
	self := clustermap.Server{ID: n.ID, Address: address, Rack: rack, Location: n.Directories.GetLocation()}
	n.Boot = readbarrier.NewBoot(n.Map, self, n.BootID, func() int64 { return time.Now().UnixNano() }, earlierVersions...)
}

// ConfirmBoots runs a readbarrier.BootQuery. After it has succeeded, Client refuses the replies of a replica
// whose successor may have taken uploads.
func (n *Node) ConfirmBoots(ctx context.Context, placement *clustermap.Placement) error {
	ctx, cancel := context.WithTimeout(ctx, bootQueryTimeout)
	defer cancel()
	query := n.Boot.StartQuery(placement)
	var peers []transport.Peer
	for _, server := range placement.Holders() {
		if server != n.ID {
			peers = append(peers, n.GetPeer(server))
		}
	}
	var lastErr error
	for reply := range parallel.Stream(peers, func(peer transport.Peer) (*protocol.BootResponse, error) {
		return protocol.ConfirmBoots.Call(ctx, n.Client, peer, query.Request)
	}) {
		if reply.Err != nil {
			lastErr = reply.Err
		} else if query.HandleReply(reply.Item.ID, reply.Value) {
			return n.Boot.CheckCurrent()
		}
	}
	return errcode.Unavailable.Errorf("fewer than %d slots confirmed the boots of the replicas of volume %s: %v", clustermap.QuorumSize, placement.Volume, lastErr)
}
