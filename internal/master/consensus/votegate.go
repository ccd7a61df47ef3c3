package consensus

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
)

const (
	maxIdleStreamCount = 3
	// maxRPCsInFlight turns pipelining off. A pipeline can deadlock after a rejected append, which stops
	// replication to that follower and blocks the shutdown (github.com/hashicorp/raft/issues/612).
	maxRPCsInFlight = 1
	// caughtUpMark is the Peers field of the vote of a master that has caught up. Raft no longer uses that field.
	caughtUpMark = "caught up"
	unknownTerm  = 0
	firstTerm    = 1
)

var (
	errNotCaughtUp = errors.New("master has not caught up")
	errLeadRunning = errors.New("master has not stopped the work of its last leadership")
)

// voteGate is a Raft transport that keeps its master out of elections, and away from deposed leaders, until its log can be trusted.
type voteGate struct {
	*raft.NetworkTransport
	requests chan raft.RPC
	ctx      context.Context
	cancel   context.CancelFunc
	// isNonMember reports whether a leader belongs to another group, whose higher term would replace this master's log.
	isNonMember func(address string) bool
	// mayLead reports whether the master may be a candidate.
	mayLead func() bool

	// isCaughtUp is set once the log holds everything that a leader had after this process started.
	isCaughtUp atomic.Bool
	// isLeaderless is set while there is no leader to catch up from. The master then votes anyway.
	isLeaderless atomic.Bool
	// recoveryTerm is the last term in which this master got the vote of one that had not caught up.
	recoveryTerm atomic.Uint64
	// minLeaderTerm is at least every term with a leader that the disk may have forgotten, or unknownTerm.
	minLeaderTerm atomic.Uint64
	// isLeadRunning is set while code of a leadership may still apply a command. Raft would accept that
	// command in a later term, after those of other leaders, so the master requests no votes until then.
	isLeadRunning atomic.Bool
}

var _ raft.WithPreVote = (*voteGate)(nil)

func newVoteGate(config Config, logger hclog.Logger) *voteGate {
	stream := streamLayer{config.Server.StreamListener(), config.Client, config.Address}
	gate := &voteGate{
		NetworkTransport: raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{
			Stream: stream, MaxPool: maxIdleStreamCount, MaxRPCsInFlight: maxRPCsInFlight, Timeout: streamTimeout, Logger: logger,
		}),
		requests: make(chan raft.RPC),
	}
	gate.ctx, gate.cancel = context.WithCancel(context.Background())
	go gate.filterRequests()
	return gate
}

func (g *voteGate) canVote() bool { return g.isCaughtUp.Load() || g.isLeaderless.Load() }

// isLeaderRefused reports whether command may come from a deposed leader. That leader would commit
// with this master alone, and start no recovery.
func (g *voteGate) isLeaderRefused(command any) bool {
	var term uint64
	var leader []byte
	switch request := command.(type) {
	case *raft.AppendEntriesRequest:
		term, leader = request.Term, request.ID
	case *raft.InstallSnapshotRequest:
		term, leader = request.Term, request.ID
	default:
		return false
	}
	minTerm := g.minLeaderTerm.Load()
	return !g.isCaughtUp.Load() && (minTerm == unknownTerm || term < minTerm) || g.isNonMember(string(leader))
}

// SetHeartbeatHandler filters the heartbeats, which bypass Consumer and confirm a leadership.
func (g *voteGate) SetHeartbeatHandler(handle func(raft.RPC)) {
	g.NetworkTransport.SetHeartbeatHandler(func(request raft.RPC) {
		if g.isLeaderRefused(request.Command) {
			request.Respond(nil, errNotCaughtUp)
		} else {
			handle(request)
		}
	})
}

func (g *voteGate) Consumer() <-chan raft.RPC { return g.requests }

func (g *voteGate) Close() error {
	g.cancel()
	g.CloseStreams()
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
	voteRequest, isVote := request.Command.(*raft.RequestVoteRequest)
	_, isPreVote := request.Command.(*raft.RequestPreVoteRequest)
	switch {
	case (isVote || isPreVote) && !g.canVote(), g.isLeaderRefused(request.Command):
		go refuseRequest(request)
	case isVote:
		request.Respond(g.castVote(voteRequest))
	default:
		g.deliverRequest(request)
	}
}

// refuseRequest first reads the body of a snapshot, which the transport would otherwise decode as the next request.
func refuseRequest(request raft.RPC) {
	if request.Reader != nil {
		_, _ = io.Copy(io.Discard, request.Reader) // An error has closed the stream.
	}
	request.Respond(nil, errNotCaughtUp)
}

func (g *voteGate) castVote(request *raft.RequestVoteRequest) (any, error) {
	wasCaughtUp := g.isCaughtUp.Load()
	response, err := g.callRaft(request)
	if vote, hasVote := response.(*raft.RequestVoteResponse); hasVote && vote.Granted {
		if wasCaughtUp {
			vote.Peers = []byte(caughtUpMark)
		} else {
			g.minLeaderTerm.Store(request.Term) // If the candidate wins, this vote makes its term a recovery.
		}
	}
	return response, err
}

func (g *voteGate) deliverRequest(request raft.RPC) {
	select {
	case g.requests <- request:
	case <-g.ctx.Done():
	}
}

// callRaft returns the response of this master's Raft to command.
func (g *voteGate) callRaft(command any) (any, error) {
	results := make(chan raft.RPCResponse, 1)
	g.deliverRequest(raft.RPC{Command: command, RespChan: results})
	select {
	case result := <-results:
		return result.Response, result.Error
	case <-g.ctx.Done():
		return nil, raft.ErrTransportShutdown
	}
}

// raiseTerm makes Raft persist term, unless it has a leader or a higher term. The library has no method
// for that, so the gate delivers the vote request of a candidate with an empty log, which Raft refuses.
func (g *voteGate) raiseTerm(term uint64) error {
	_, err := g.callRaft(&raft.RequestVoteRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}, Term: term})
	return err
}

func (g *voteGate) RequestPreVote(id raft.ServerID, target raft.ServerAddress, request *raft.RequestPreVoteRequest, response *raft.RequestPreVoteResponse) error {
	if !g.canVote() || !g.mayLead() || g.isLeadRunning.Load() {
		return nil // The zero response is a refusal.
	}
	return g.NetworkTransport.RequestPreVote(id, target, request, response)
}

func (g *voteGate) RequestVote(id raft.ServerID, target raft.ServerAddress, request *raft.RequestVoteRequest, response *raft.RequestVoteResponse) error {
	if !g.canVote() || !g.mayLead() {
		return errNotCaughtUp
	}
	if g.isLeadRunning.Load() {
		return errLeadRunning
	}
	if err := g.NetworkTransport.RequestVote(id, target, request, response); err != nil || !response.Granted {
		return err
	}
	if string(response.Peers) != caughtUpMark {
		g.recoveryTerm.Store(request.Term)
	}
	return nil
}
