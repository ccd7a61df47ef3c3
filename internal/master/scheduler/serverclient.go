package scheduler

import (
	"context"
	"errors"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// ServerClient calls the methods of package protocol on servers.
type ServerClient interface {
	Fence(ctx context.Context, peer transport.Peer, request *protocol.FenceRequest) (*protocol.FenceResponse, error)
	ApplyPlacements(ctx context.Context, peer transport.Peer, orders []protocol.Order) error
	RunJob(ctx context.Context, peer transport.Peer, job *protocol.Job) (*protocol.JobStatus, error)
	Drop(ctx context.Context, peer transport.Peer, orders []protocol.DropOrder) error
	ListNeedles(ctx context.Context, peer transport.Peer, request *protocol.ListNeedlesRequest) (*protocol.ListNeedlesResponse, error)
	CheckFiles(ctx context.Context, peer transport.Peer, request *protocol.CheckFilesRequest) (*protocol.CheckFilesResponse, error)
	GetMasterSet(ctx context.Context, peer transport.Peer) (*protocol.MasterSetReport, error)
	// ExchangeCalls takes the replies in a heartbeat of server, and returns the calls for the response.
	ExchangeCalls(server clustermap.ServerID, replies []transport.EmbeddedReply) []transport.EmbeddedCall
}

// NewServerClient returns a ServerClient that calls over the network.
func NewServerClient(client *transport.Client) ServerClient {
	return networkClient{client, &mailbox{calls: map[clustermap.ServerID][]*pendingCall{}}}
}

type networkClient struct {
	client *transport.Client
	*mailbox
}

// callServer uses the server's heartbeats while no connection reaches it.
func callServer[Request, Response any](ctx context.Context, c networkClient, method transport.Method[Request, Response], peer transport.Peer, request *Request) (*Response, error) {
	if !c.client.Peers.IsUnresponsive(peer.Address) {
		response, err := method.Call(ctx, c.client, peer, request)
		if errors.Is(err, context.DeadlineExceeded) {
			// A path that drops packets fails no pooled connection. The first reply to a probe clears the mark.
			c.client.Peers.MarkFailed(peer.Address)
		}
		if !errors.Is(err, errcode.Unreachable) && !errors.Is(err, errcode.WrongServer) {
			return response, err
		}
	}
	return method.CallEmbedded(ctx, request, func(call transport.EmbeddedCall) (transport.EmbeddedReply, error) {
		return c.sendCall(ctx, peer.ID, call)
	})
}

func (c networkClient) Fence(ctx context.Context, peer transport.Peer, request *protocol.FenceRequest) (*protocol.FenceResponse, error) {
	return callServer(ctx, c, protocol.Fence, peer, request)
}

func (c networkClient) ApplyPlacements(ctx context.Context, peer transport.Peer, orders []protocol.Order) error {
	_, err := callServer(ctx, c, protocol.ApplyPlacements, peer, &orders)
	return err
}

func (c networkClient) RunJob(ctx context.Context, peer transport.Peer, job *protocol.Job) (*protocol.JobStatus, error) {
	return callServer(ctx, c, protocol.RunJob, peer, job)
}

func (c networkClient) Drop(ctx context.Context, peer transport.Peer, orders []protocol.DropOrder) error {
	_, err := callServer(ctx, c, protocol.Drop, peer, &orders)
	return err
}

func (c networkClient) CheckFiles(ctx context.Context, peer transport.Peer, request *protocol.CheckFilesRequest) (*protocol.CheckFilesResponse, error) {
	response, err := callServer(ctx, c, protocol.CheckFiles, peer, request)
	// A rolling upgrade depends on CheckStop, so the reports alone describe a server that lacks the method.
	if errors.Is(err, errcode.Unavailable) && strings.Contains(err.Error(), "the node has no handler") {
		return &protocol.CheckFilesResponse{}, nil
	}
	return response, err
}

func (c networkClient) ListNeedles(ctx context.Context, peer transport.Peer, request *protocol.ListNeedlesRequest) (*protocol.ListNeedlesResponse, error) {
	return callServer(ctx, c, protocol.ListNeedles, peer, request)
}

func (c networkClient) GetMasterSet(ctx context.Context, peer transport.Peer) (*protocol.MasterSetReport, error) {
	return callServer(ctx, c, protocol.ExchangeMasterSet, peer, &protocol.MasterSet{})
}
