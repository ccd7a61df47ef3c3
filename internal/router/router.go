// Package router routes reads, uploads and deletes to the right servers while every cached route may
// be wrong. The Go client and the servers' HTTP API share it. See docs/read-path.md.
package router

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/router/reconstruct"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// Config configures a Router. A client sets only Transport and Bootstrap.
type Config struct {
	// Transport stays owned by the caller.
	Transport *transport.Client
	// Bootstrap returns the addresses, of masters or servers, to ask when the known servers do not answer.
	Bootstrap func() []string

	// ServerID is the server that the reader runs in.
	ServerID clustermap.ServerID
	// Map is the map of that server.
	Map *clustermap.Map
	// Admission is the controller of that server.
	Admission *admission.Controller
	// ReadLocal replaces protocol.Read for requests to ServerID.
	ReadLocal func(context.Context, *protocol.ReadRequest) (*buffer.Buffer, error)
}

// Router is one logical reader with its own route cache. It is safe for concurrent use, and has no
// goroutine while idle.
type Router struct {
	*sharedState
	resolver *resolver.Resolver
}

// sharedState is common to a reader and its clones.
type sharedState struct {
	config        Config
	planner       *attempt.Planner
	reconstructor *reconstruct.Reconstructor
	deleteQueue   *deleteQueue
	// popularPhotos were reported as such by a server, or were added to latePhotos repeatedly.
	popularPhotos, latePhotos photoSet
	// meanSize is the moving average of the sizes of the records that were read, and meanDeleteDuration that of the calls for a batch.
	meanSize, meanDeleteDuration atomic.Int64
	uploadHistory                planner.UploadHistory
	// cancellationCount is the number of upload attempts that are being canceled.
	cancellationCount atomic.Int64
	// dividedReadCount of the open reads have a partialRecord.
	openReadCount, dividedReadCount atomic.Int64
	backlog                         planner.Backlog

	requestCount, hedgeCount, reconstructionCount atomic.Uint64
}

// New returns a reader with an empty cache. It does not use the network.
func New(config Config) *Router {
	if config.Admission == nil {
		config.Admission = admission.New(admission.Config{IsClient: true})
	}
	shared := &attempt.Planner{Peers: config.Transport.Peers}
	return &Router{
		sharedState: &sharedState{
			config:        config,
			planner:       shared,
			deleteQueue:   newDeleteQueue(),
			reconstructor: reconstruct.New(reconstruct.Config{Transport: config.Transport, Planner: shared}),
		},
		resolver: resolver.New(resolver.Config{Transport: config.Transport, Planner: shared, Bootstrap: config.Bootstrap, Map: config.Map}),
	}
}

// Clone returns a reader with an empty cache. It shares the connections, the peer table, budgets and counters.
func (r *Router) Clone() *Router {
	return &Router{sharedState: r.sharedState, resolver: r.resolver.Clone()}
}

// Planner returns the attempt planner, which all operations of the process must share.
func (r *Router) Planner() *attempt.Planner { return r.planner }

// Routes returns the reader's cache.
func (r *Router) Routes() *resolver.Cache { return r.resolver.Routes }

// Counters totals the traffic of a reader and its clones.
type Counters struct {
	// RequestCount counts the read requests to owners, replicas and coordinators.
	RequestCount uint64 `json:"request_count"`
	// HedgeCount counts the attempts that started while another attempt of the same read was in flight.
	HedgeCount uint64 `json:"hedge_count"`
	// ReconstructionCount counts the photos that the reader decoded by itself.
	ReconstructionCount uint64 `json:"reconstruction_count"`
	resolver.Counters
}

// GetCounters returns the totals since New.
func (r *Router) GetCounters() Counters {
	return Counters{
		RequestCount:        r.requestCount.Load(),
		HedgeCount:          r.hedgeCount.Load(),
		ReconstructionCount: r.reconstructionCount.Load(),
		Counters:            r.resolver.GetCounters(),
	}
}

// addSample updates a moving average. Concurrent samples may overwrite each other.
func addSample(average *atomic.Int64, sample int64) {
	const sampleDivisor = 64
	previous := cmp.Or(average.Load(), sample)
	average.Store(previous + (sample-previous)/sampleDivisor)
}

// applyDefaultTimeout limits ctx to timeout unless it has a deadline.
func applyDefaultTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}

// CheckReachability returns nil if r knows the cluster's servers, and one of them answers.
func (r *Router) CheckReachability(ctx context.Context) error {
	return r.resolver.CheckReachability(ctx)
}

// HasRoute reports whether a read of volume can start without a search.
func (r *Router) HasRoute(volume clustermap.VolumeID) bool {
	return r.Routes().GetPlacement(volume) != nil
}

// FetchCluster returns the cluster of the servers, and binds r to it.
func (r *Router) FetchCluster(ctx context.Context) (clustermap.ClusterID, error) {
	return r.resolver.FetchCluster(ctx)
}
