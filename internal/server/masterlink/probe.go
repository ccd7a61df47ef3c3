package masterlink

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	probeTimeout = 5 * time.Second
	// pooledProbeDelay is the age at which a probe is repeated on a pooled connection, which may be idle otherwise.
	pooledProbeDelay = time.Second
)

// executeProbe counts a timeout as a failure only if the target has answered no other call meanwhile,
// because an overloaded server accepts connections late.
func executeProbe(ctx context.Context, client *transport.Client, probe protocol.Probe) protocol.ProbeResult {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	address := probe.Target.Address
	startTime := time.Now()
	pooledCall := time.AfterFunc(pooledProbeDelay, func() { _ = client.Probe(ctx, address, probeTimeout) })
	defer pooledCall.Stop()
	bootID, err := protocol.GetBootID.CallOnNewConnection(ctx, client, probe.Target, nil)
	networkErr, isNetworkError := errors.AsType[net.Error](err)
	switch {
	case err == nil:
		return protocol.ProbeResult{Probe: probe, BootID: *bootID}
	case isNetworkError && networkErr.Timeout() && client.Peers.GetQuietDuration(address) < time.Since(startTime):
		return protocol.ProbeResult{Probe: probe}
	}
	return protocol.ProbeResult{Probe: probe, Failure: err.Error()}
}
