package masterlink

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
)

const (
	probeTimeout = 5 * time.Second
	// maxConcurrentProbeCount bounds the probes that wait for silent targets. The leader repeats a skipped one.
	maxConcurrentProbeCount = 64
)

// witness executes the leader's probes of other servers.
type witness struct {
	node   *node.Node
	probes errgroup.Group
	// onResult must not block.
	onResult func()

	mutex   sync.Mutex
	results []protocol.ProbeResult
}

func newWitness(n *node.Node, onResult func()) *witness {
	protocol.GetBootID.Handle(n.Server, func(context.Context, *transport.Call, *protocol.Empty) (*clustermap.BootID, error) {
		return new(n.BootID), nil
	})
	w := &witness{node: n, onResult: onResult}
	w.probes.SetLimit(maxConcurrentProbeCount)
	return w
}

func (w *witness) startProbes(ctx context.Context, probes []protocol.Probe) {
	for _, probe := range probes {
		w.probes.TryGo(func() error {
			result := executeProbe(ctx, w.node.Client, probe)
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.results = append(w.results, result)
			w.onResult()
			return nil
		})
	}
}

func (w *witness) takeResults() (results []protocol.ProbeResult) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	results, w.results = w.results, nil
	return results
}

// executeProbe counts a timeout as a failure only if the target has answered no other call meanwhile,
// because an overloaded server accepts connections late.
func executeProbe(ctx context.Context, client *transport.Client, probe protocol.Probe) protocol.ProbeResult {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	address := probe.Target.Address
	receivedBytes := client.GetReceivedBytes(address)
	// The peers of an idle volume may exchange nothing for that long.
	pooledCall := time.AfterFunc(probeTimeout/5, func() { _ = client.Probe(ctx, address, probeTimeout) })
	defer pooledCall.Stop()
	bootID, err := protocol.GetBootID.CallOnNewConnection(ctx, client, probe.Target, nil)
	networkErr, isNetworkError := errors.AsType[net.Error](err)
	switch {
	case err == nil:
		return protocol.ProbeResult{Probe: probe, BootID: *bootID}
	case isNetworkError && networkErr.Timeout() && client.GetReceivedBytes(address) > receivedBytes:
		return protocol.ProbeResult{Probe: probe}
	}
	return protocol.ProbeResult{Probe: probe, Failure: err.Error()}
}
