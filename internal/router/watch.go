package router

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// watchInterval is the time between two probes of a server that is working on an upload.
	watchInterval = 200 * time.Millisecond
	// watchTimeout is the probe timeout of a first attempt. Each retry adds as much, so that a
	// congested link delays an operation and does not fail it.
	watchTimeout = 500 * time.Millisecond
)

// callWatched runs call, and cancels it if one of peers stops answering probes. A timeout would not
// do: a large upload is slow on a healthy server.
func (s *sharedState) callWatched(ctx context.Context, peers []transport.Peer, retryCount int, call func(context.Context) error) error {
	watchCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := watchTimeout * time.Duration(retryCount+1)
	timer := time.AfterFunc(watchInterval, func() { cancel(s.waitForMissedProbe(watchCtx, peers, timeout)) })
	defer timer.Stop()
	err := call(watchCtx)
	if err != nil && watchCtx.Err() != nil && ctx.Err() == nil {
		return context.Cause(watchCtx)
	}
	return err
}

// waitForMissedProbe returns when ctx ends, or with errcode.Unreachable when one of peers misses a probe.
func (s *sharedState) waitForMissedProbe(ctx context.Context, peers []transport.Peer, timeout time.Duration) error {
	for {
		for _, peer := range peers {
			// If its host has lost the connection of the call, the transport fails the call.
			if s.planner.Peers.StartProbe(peer.Address); s.planner.Peers.GetSilenceDuration(peer.Address) >= timeout {
				return errcode.Unreachable.Errorf("server %s did not answer a probe within %v", peer.Address, timeout)
			}
		}
		if !wait.Sleep(ctx, watchInterval/2) {
			return ctx.Err()
		}
	}
}
