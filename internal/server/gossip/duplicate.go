package gossip

import (
	"context"
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// duplicateTimeout is short, because a silent previous address delays the start by that much.
const duplicateTimeout = 250 * time.Millisecond

// checkDuplicate fails if a server with this ID answers on its previous address, as after a copy of its disks.
// The start would supersede that server. It must precede the new boot, after which the client refuses its replies.
func (s *Service) checkDuplicate(ctx context.Context) error {
	if s.previousAddress == "" {
		return nil
	}
	peer, request := transport.Peer{Address: s.previousAddress, ID: s.node.ID}, &protocol.AddressExchange{}
	if _, err := protocol.ExchangeAddresses.CallWithTimeout(ctx, duplicateTimeout, s.node.Client, peer, request); err == nil {
		return fmt.Errorf("server %s is already running on %s: stop it, or start this server on empty directories", peer.ID, peer.Address)
	}
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("the start was canceled during the check for server %s on %s: %w", peer.ID, peer.Address, err)
	}
	return nil
}
