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
	// maxPromptDelay is the delay of a small request above which a large one may time out from load alone.
	maxPromptDelay = 250 * time.Millisecond
	// paddingSize exceeds a jumbo frame.
	paddingSize = 10 << 10
	// maxConcurrentLinkChecks bounds the probes of one call of ListCutPeers.
	maxConcurrentLinkChecks = 256
)

var (
	padding             = make([]byte, paddingSize)
	errLargePacketsLost = fmt.Errorf("a small request is answered, and one of %d bytes times out; check the MTU", paddingSize)
)

// probeLink sends a small and a large request on pooled connections. It returns nil for a target that is only slow.
func probeLink(ctx context.Context, client *transport.Client, target transport.Peer, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	startTime := time.Now()
	err := client.Probe(ctx, target.Address, timeout)
	if err != nil && client.Peers.GetQuietDuration(target.Address) >= time.Since(startTime) {
		return err
	}
	if err != nil || time.Since(startTime) > maxPromptDelay {
		return nil
	}
	switch _, err := protocol.Echo.Call(ctx, client, target, &padding); {
	case errors.Is(err, errcode.WrongServer):
		return err
	// The transport gives up early on a connection whose packets are not acknowledged, so the timeout may be a second attempt's.
	case err != nil && time.Since(startTime) >= timeout-maxPromptDelay:
		return errLargePacketsLost
	}
	return nil
}

func executeLinkProbe(ctx context.Context, client *transport.Client, probe protocol.Probe) protocol.ProbeResult {
	result := protocol.ProbeResult{Probe: probe}
	if err := probeLink(ctx, client, probe.Target, linkProbeTimeout); err != nil {
		result.Failure = err.Error()
	}
	return result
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
		if ctx.Err() != nil || probeLink(ctx, client, peer, linkProbeTimeout) != nil {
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
