package consensus

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"github.com/bellhaven-photos/bellstore/internal/transport"
)

const (
	maxIdleStreamCount = 3
	streamTimeout      = 3 * time.Second
)

var errNotCaughtUp = errors.New("master does not vote before it has caught up")

// voteGate is a Raft transport that keeps its master out of elections until its log can be trusted.
type voteGate struct {
	*raft.NetworkTransport
	client   *transport.Client
	requests chan raft.RPC
	ctx      context.Context
	cancel   context.CancelFunc

	// isCaughtUp is set once the log holds everything that a leader had after this process started.
	isCaughtUp atomic.Bool
	// isLeaderless is set while there is no leader to catch up from. The master then votes anyway.
	isLeaderless atomic.Bool
	// recoveryTerm is the last term in which this master got the vote of one that had not caught up.
	recoveryTerm atomic.Uint64
}

var _ raft.WithPreVote = (*voteGate)(nil)

func newVoteGate(config Config, logger hclog.Logger) *voteGate {
	stream := streamLayer{config.Server.StreamListener(), config.Client, config.Address}
	gate := &voteGate{
		NetworkTransport: raft.NewNetworkTransportWithLogger(stream, maxIdleStreamCount, streamTimeout, logger),
		client:           config.Client,
		requests:         make(chan raft.RPC),
	}
	gate.ctx, gate.cancel = context.WithCancel(context.Background())
	go gate.filterRequests()
	return gate
}

func (g *voteGate) canVote() bool { return g.isCaughtUp.Load() || g.isLeaderless.Load() }

func (g *voteGate) Consumer() <-chan raft.RPC { return g.requests }

func (g *voteGate) Close() error {
	g.cancel()
	return g.NetworkTransport.Close()
}

func (g *voteGate) filterRequests() {
	for {
		select {
		case request := <-g.NetworkTransport.Consumer():
			g.forwardRequest(request)
		case <-g.ctx.Done():
			return
		}
	}
}

func (g *voteGate) forwardRequest(request raft.RPC) {
	switch request.Command.(type) {
	case *raft.RequestVoteRequest, *raft.RequestPreVoteRequest:
		if !g.canVote() {
			request.Respond(nil, errNotCaughtUp)
			return
		}
	}
	select {
	case g.requests <- request:
	case <-g.ctx.Done():
	}
}

func (g *voteGate) RequestPreVote(id raft.ServerID, target raft.ServerAddress, request *raft.RequestPreVoteRequest, response *raft.RequestPreVoteResponse) error {
	if !g.canVote() {
		return nil // The zero response is a refusal.
	}
	return g.NetworkTransport.RequestPreVote(id, target, request, response)
}

func (g *voteGate) RequestVote(id raft.ServerID, target raft.ServerAddress, request *raft.RequestVoteRequest, response *raft.RequestVoteResponse) error {
	if !g.canVote() {
		return errNotCaughtUp
	}
	if err := g.NetworkTransport.RequestVote(id, target, request, response); err != nil || !response.Granted {
		return err
	}
	// Raft counts the vote only after this returns, so the voter cannot have caught up from this master.
	if state := getMasterState(g.ctx, g.client, string(target)); state == nil || !state.IsCaughtUp {
		g.recoveryTerm.Store(request.Term)
	}
	return nil
}

// streamLayer carries Raft over authenticated streams on the master's one port.
type streamLayer struct {
	net.Listener
	client  *transport.Client
	address string
}

func (l streamLayer) Dial(address raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return l.client.DialStream(ctx, string(address))
}

func (l streamLayer) Addr() net.Addr { return advertisedAddress(l.address) }

type advertisedAddress string

func (advertisedAddress) Network() string  { return "tcp" }
func (a advertisedAddress) String() string { return string(a) }
