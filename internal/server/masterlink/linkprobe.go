package masterlink

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	linkProbeTimeout = 2 * time.Second
	// maxUnloadedDelay is the delay of a small request above which a large one may time out from load alone.
	maxUnloadedDelay = 250 * time.Millisecond
	// paddingSize exceeds a jumbo frame.
	paddingSize = 10 << 10
	// maxConcurrentLinkChecks bounds the probes of one call of ListCutPeers.
	maxConcurrentLinkChecks = 256
)

var (
	padding             = make([]byte, paddingSize)
	errSlowTarget       = errors.New("the probe has timed out, and the target answers other calls")
	errLargePacketsLost = fmt.Errorf("a small request is answered, and one of %d bytes times out; check the MTU", paddingSize)
)

// probeLink sends a small and a large request on pooled connections. It returns errSlowTarget if load may explain a timeout.
func probeLink(ctx context.Context, client *transport.Client, target transport.Peer, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	startTime := time.Now()
	if err := client.Probe(ctx, target.Address, timeout); err != nil {
		if client.Peers.GetQuietDuration(target.Address) < time.Since(startTime) {
			return errSlowTarget
		}
		return err
	}
	isUnloaded := time.Since(startTime) <= maxUnloadedDelay
	switch _, err := protocol.Echo.Call(ctx, client, target, &padding); {
	case errors.Is(err, errcode.WrongServer):
		return err
	case err == nil || ctx.Err() == nil && !errors.Is(err, errcode.Unreachable):
		// An error reply also shows that the request has arrived.
		return nil
	case isUnloaded && time.Since(startTime) > 2*maxUnloadedDelay:
		return errLargePacketsLost
	}
	return errSlowTarget
}

func executeLinkProbe(ctx context.Context, client *transport.Client, probe protocol.Probe) protocol.ProbeResult {
	err := probeLink(ctx, client, probe.Target, linkProbeTimeout)
	if err == nil || errors.Is(err, errSlowTarget) {
		return protocol.ProbeResult{Probe: probe, IsInconclusive: err != nil}
	}
	return protocol.ProbeResult{Probe: probe, Failure: err.Error()}
}

// executeUsabilityProbe is executeProbe, which also fails if the path to the target loses large packets.
func executeUsabilityProbe(ctx context.Context, client *transport.Client, probe protocol.Probe) protocol.ProbeResult {
	linkErr := make(chan error, 1)
	go func() { linkErr <- probeLink(ctx, client, probe.Target, probeTimeout) }()
	result := executeProbe(ctx, client, probe)
	if result.Failure == "" && errors.Is(<-linkErr, errLargePacketsLost) {
		result.Failure = errLargePacketsLost.Error()
	}
	return result
}

// ListCutPeers returns the IDs of those peers that fail a probe, or whose probe has not started when ctx ends.
func ListCutPeers(ctx context.Context, client *transport.Client, peers []transport.Peer) (cutPeers []clustermap.ServerID) {
	failed := make(chan clustermap.ServerID, len(peers))
	// failed holds each result.
	_ = parallel.RunAll(peers, maxConcurrentLinkChecks, func(peer transport.Peer) error {
		if ctx.Err() != nil || executeLinkProbe(ctx, client, protocol.Probe{Target: peer}).Failure != "" {
			failed <- peer.ID
		}
		return nil
	})
	close(failed)
	for id := range failed {
		cutPeers = append(cutPeers, id)
	}
	return cutPeers
}
