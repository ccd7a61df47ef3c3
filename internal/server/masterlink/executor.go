package masterlink

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
)

// maxRunningTaskCount bounds the probes and embedded calls in progress. The leader repeats one that is skipped.
const maxRunningTaskCount = 128

// executor runs what the responses to heartbeats ask for, and keeps the results for the next heartbeat.
type executor struct {
	node  *node.Node
	tasks errgroup.Group
	// linkProbes is separate, so that many cut links delay no order.
	linkProbes errgroup.Group
	// onResult must not block.
	onResult  func()
	callCount prometheus.Counter
	// links belongs to the goroutine that sends the heartbeats.
	links protocol.LinkVerdict

	mutex        sync.Mutex
	probeResults []protocol.ProbeResult
	replies      []transport.EmbeddedReply
}

func newExecutor(n *node.Node, onResult func()) *executor {
	e := &executor{node: n, onResult: onResult}
	e.callCount = promauto.With(n.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "bellstore_embedded_calls_total", Help: "Calls that the leader sent in heartbeat responses, because it could not connect to this server.",
	})
	e.tasks.SetLimit(maxRunningTaskCount)
	e.linkProbes.SetLimit(protocol.MaxLinkProbeCount)
	protocol.Echo.Handle(n.Server, func(_ context.Context, _ *transport.Call, request *[]byte) (*[]byte, error) { return request, nil })
	return e
}

func (e *executor) startTasks(ctx context.Context, response *protocol.HeartbeatResponse) {
	// A heartbeat also reaches the masters of another cluster.
	if response.Cluster != e.node.Directories.Cluster() {
		return
	}
	if !response.NeedsInventory {
		e.links = response.Links
	}
	for _, call := range response.Calls {
		e.callCount.Inc()
		startTask(e, &e.replies, func() transport.EmbeddedReply { return e.node.Server.AnswerEmbedded(ctx, call) })
	}
	for _, probe := range response.Probes {
		if probe.IsPooled {
			e.startLinkProbe(ctx, probe)
		} else {
			startTask(e, &e.probeResults, func() protocol.ProbeResult { return executeUsabilityProbe(ctx, e.node.Client, probe) })
		}
	}
}

// startLinkProbe leaves the result to the next regular heartbeat.
func (e *executor) startLinkProbe(ctx context.Context, probe protocol.Probe) {
	e.linkProbes.TryGo(func() error {
		result := executeLinkProbe(ctx, e.node.Client, probe)
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.probeResults = append(e.probeResults, result)
		return nil
	})
}

func startTask[Result any](e *executor, results *[]Result, run func() Result) {
	e.tasks.TryGo(func() error {
		result := run()
		e.mutex.Lock()
		defer e.mutex.Unlock()
		*results = append(*results, result)
		e.onResult()
		return nil
	})
}

// moveResults puts each result into one request only.
func (e *executor) moveResults(request *protocol.HeartbeatRequest) {
	request.UnresponsivePeers, request.Links = e.listUnresponsivePeers(), e.links
	e.mutex.Lock()
	defer e.mutex.Unlock()
	request.ProbeResults, request.Replies, e.probeResults, e.replies = e.probeResults, e.replies, nil, nil
}

func (e *executor) listUnresponsivePeers() (peers []clustermap.ServerID) {
	isUnresponsive := e.node.Client.Peers.GetUnresponsiveAddresses()
	if len(isUnresponsive) == 0 {
		return nil
	}
	for _, peer := range listPeers(e.node) {
		if isUnresponsive[peer.Address] {
			peers = append(peers, peer.ID)
		}
	}
	return peers
}
