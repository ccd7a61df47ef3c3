package scheduler

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// mailbox holds the calls to servers that the leader cannot connect to. Each leaves with the response to a
// heartbeat, and a later heartbeat brings its reply. The limits on orders and jobs bound its size.
type mailbox struct {
	mutex sync.Mutex
	calls map[clustermap.ServerID][]*pendingCall
}

type pendingCall struct {
	transport.EmbeddedCall
	isSent bool
	// reply has room for one element.
	reply chan transport.EmbeddedReply
}

// sendCall returns errcode.Unreachable if server sends no heartbeat in time.
func (m *mailbox) sendCall(ctx context.Context, server clustermap.ServerID, call transport.EmbeddedCall) (transport.EmbeddedReply, error) {
	call.ID = clustermap.NewRandomID[uint64]()
	pending := &pendingCall{EmbeddedCall: call, reply: make(chan transport.EmbeddedReply, 1)}
	m.mutex.Lock()
	m.calls[server] = append(m.calls[server], pending)
	m.mutex.Unlock()
	defer m.removeCall(server, pending)
	for timeout := time.After(registry.HeartbeatTimeout); ; {
		select {
		case reply := <-pending.reply:
			return reply, nil
		case <-ctx.Done():
			return transport.EmbeddedReply{}, ctx.Err()
		case <-timeout:
			if !m.wasSent(pending) {
				return transport.EmbeddedReply{}, errcode.Unreachable.Errorf("server %s accepts no connection and sends no heartbeat", server)
			}
		}
	}
}

func (m *mailbox) wasSent(pending *pendingCall) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return pending.isSent
}

func (m *mailbox) removeCall(server clustermap.ServerID, removed *pendingCall) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.calls[server] = slices.DeleteFunc(m.calls[server], func(pending *pendingCall) bool { return pending == removed })
}

// ExchangeCalls implements ServerClient.
func (m *mailbox) ExchangeCalls(server clustermap.ServerID, replies []transport.EmbeddedReply) (calls []transport.EmbeddedCall) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, pending := range m.calls[server] {
		if !pending.isSent {
			pending.isSent, calls = true, append(calls, pending.EmbeddedCall)
		}
		index := slices.IndexFunc(replies, func(reply transport.EmbeddedReply) bool { return reply.ID == pending.ID })
		if index >= 0 && len(pending.reply) == 0 {
			pending.reply <- replies[index]
		}
	}
	return calls
}
