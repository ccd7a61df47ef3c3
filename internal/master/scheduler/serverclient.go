package scheduler

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// ServerClient calls the methods of package protocol on servers.
type ServerClient interface {
	Fence(ctx context.Context, peer transport.Peer, request *protocol.FenceRequest) (*protocol.FenceResponse, error)
	ApplyPlacement(ctx context.Context, peer transport.Peer, order *protocol.Order) error
	RunJob(ctx context.Context, peer transport.Peer, job *protocol.Job) (*protocol.JobStatus, error)
	Drop(ctx context.Context, peer transport.Peer, order *protocol.DropOrder) error
	ListNeedles(ctx context.Context, peer transport.Peer, request *protocol.ListNeedlesRequest) (*protocol.ListNeedlesResponse, error)
}

// NewServerClient returns a ServerClient that calls over the network.
func NewServerClient(client *transport.Client) ServerClient { return networkClient{client} }

type networkClient struct{ client *transport.Client }

func (c networkClient) Fence(ctx context.Context, peer transport.Peer, request *protocol.FenceRequest) (*protocol.FenceResponse, error) {
	return protocol.Fence.Call(ctx, c.client, peer, request)
}

func (c networkClient) ApplyPlacement(ctx context.Context, peer transport.Peer, order *protocol.Order) error {
	_, err := protocol.ApplyPlacement.Call(ctx, c.client, peer, order)
	return err
}

func (c networkClient) RunJob(ctx context.Context, peer transport.Peer, job *protocol.Job) (*protocol.JobStatus, error) {
	return protocol.RunJob.Call(ctx, c.client, peer, job)
}

func (c networkClient) Drop(ctx context.Context, peer transport.Peer, order *protocol.DropOrder) error {
	_, err := protocol.Drop.Call(ctx, c.client, peer, order)
	return err
}

func (c networkClient) ListNeedles(ctx context.Context, peer transport.Peer, request *protocol.ListNeedlesRequest) (*protocol.ListNeedlesResponse, error) {
	return protocol.ListNeedles.Call(ctx, c.client, peer, request)
}
