// Package scheduler is the leader's runtime. It feeds heartbeats to the lifecycle planner, commits
// the planner's changes in batches, and sends its orders and jobs to the servers.
package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/master/placement"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/rules/permit"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// tickInterval paces the work that depends on time alone. Everything else runs on an event.
	tickInterval = 100 * time.Millisecond
	// cycleGapPerJob separates the cycles of a busy leader, so that one pass covers the reports of all
	// members of a volume. An idle leader reacts at once.
	cycleGapPerJob = 200 * time.Microsecond
	// maxColdStartDelay caps how long repair waits for servers that start after the masters.
	maxColdStartDelay = 30 * time.Second
)

// Log is the replicated log that feeds Config.State.
type Log interface {
	// Apply returns once command is committed and applied.
	Apply(command []byte) (any, error)
	VerifyLeader(context.Context) error
}

// Config configures a Scheduler.
type Config struct {
	lifecycle.Config
	Cluster    clustermap.ClusterID
	VolumeSize int64
	// PeerCluster is zero without a peer site.
	PeerCluster clustermap.ClusterID
	// UploadPermitDuration is the clustermap.Placement.PermitDuration of new volumes.
	UploadPermitDuration time.Duration
	// IsRecovery is set if the log may have lost committed entries.
	IsRecovery bool
	State      *masterstate.State
	Log        Log
	Servers    ServerClient
	Logger     *slog.Logger
	// Samples receives the traffic samples. If it is nil, they last only as long as the scheduler.
	Samples *registry.SampleHistory
}

// Scheduler lives for one term of leadership. It is safe for concurrent use.
type Scheduler struct {
	config Config
	state  *masterstate.State
	// wake holds a pending request for a cycle.
	wake wait.Signal
	// settled is closed once the servers have reported and their placements are merged.
	settled chan struct{}
	stopped chan struct{}
	workers sync.WaitGroup

	// commitMutex is held from the start of a command until it is applied, so each command is built on
	// the result of the last. It is locked before mutex.
	commitMutex wait.Mutex
	// commitErr is the first failure of the log. The command may still commit, so the term must end.
	commitErr error

	// mutex guards the fields below. It is never held during I/O.
	mutex    sync.Mutex
	registry *registry.Registry
	volumes  map[clustermap.VolumeID]*volume
	permits  *permit.Issuer
	epochs   epochQueue
	// dirtyVolumes is the queue of volumes to plan.
	dirtyVolumes []*volume
	// idlePlans is the buffer of planIdleVolumes.
	idlePlans []idlePlan
	// changedVolumes is nil before the first TakeChangedVolumes.
	changedVolumes map[clustermap.VolumeID]struct{}
	// sleepingVolumes holds the volumes with a wake time. Timers would start a goroutine for each at once.
	sleepingVolumes indexedHeap[*volume]
	jobs            jobQueue
	repairRate      rateMeter
	outboxes        map[clustermap.ServerID]*outbox
	pool            pool
	startup         startup
	peers           peerSet
	random          *rand.Rand
	// pendingFences has an entry for each server with a running fence worker.
	pendingFences map[clustermap.ServerID]fenceBatch
	// policy is rebuilt after policyExpiryTime, or when it is nil.
	policy           *placement.Policy
	policyExpiryTime time.Time
	// committed is closed and replaced after each commit.
	committed chan struct{}
	// balanceCheckTime is the time of the last check for an automatic rebalance, and serverChangeTime that of the last change of any server.
	balanceCheckTime, serverChangeTime time.Time
	// plannedAttachment is the number for which all volumes were last marked dirty.
	plannedAttachment clustermap.Attachment
	mirroring         mirroring
	// removalTime is the earliest time of the next search for servers to remove.
	removalTime time.Time
	// operationBaselines is keyed by the ID of a running operation.
	operationBaselines map[uint64]operationBaseline
}

// New returns a scheduler for a master that has just become the leader. Call Run next.
func New(config Config) *Scheduler {
	now := time.Now()
	config.Samples = cmp.Or(config.Samples, &registry.SampleHistory{})
	s := &Scheduler{
		config: config, state: config.State, permits: permit.NewIssuer(now),
		wake: wait.NewSignal(), committed: make(chan struct{}), settled: make(chan struct{}), stopped: make(chan struct{}),
		volumes: map[clustermap.VolumeID]*volume{}, epochs: epochQueue{backlogs: map[clustermap.ServerID]int{}},
		jobs: newJobQueue(), peers: newPeerSet(config.State.GetRecovery()), operationBaselines: map[uint64]operationBaseline{},
		outboxes: map[clustermap.ServerID]*outbox{}, pendingFences: map[clustermap.ServerID]fenceBatch{},
		startup: startup{startTime: now, incarnations: lifecycle.IncarnationTracker{NeedsIncarnation: config.IsRecovery}},
		random:  rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	servers := s.state.ListServers()
	var repairHoldTime time.Time
	s.startup.hasNoServers = len(servers) == 0
	// A new cluster has no servers that are still to return.
	if isNewCluster := len(servers) == 0 && s.state.Cluster() != 0 && s.state.GetRecovery() == nil; config.IsRecovery && !isNewCluster {
		// The servers that stopped before the masters are probably starting again with them.
		for index := range servers {
			if !servers[index].IsReplaced {
				servers[index].DownTime = time.Time{}
			}
		}
		repairHoldTime = now.Add(min(config.RepairDelay, maxColdStartDelay))
	}
	s.registry = registry.New(servers, now, s.handleReportChange)
	s.registry.RepairHoldTime = repairHoldTime
	ids := s.listRecordedVolumes()
	for _, id := range ids {
		s.markDirty(s.getVolume(id))
	}
	s.registry.ExpectVolumes(ids)
	return s
}

// Run schedules until ctx ends. After an error, the caller starts a new scheduler.
func (s *Scheduler) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer s.stop()
	defer cancel()
	var tickTime time.Time
	for s.wake.Wait(ctx, s.getIdleDuration(tickTime)) {
		isTick := !time.Now().Before(tickTime)
		if isTick {
			tickTime = time.Now().Add(tickInterval)
		}
		if err := s.runCycle(ctx, isTick); err != nil {
			return err
		}
		time.Sleep(s.getCycleGap())
	}
	return nil
}

func (s *Scheduler) getCycleGap() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.dirtyVolumes) >= maxBatchVolumeCount {
		return 0
	}
	return time.Duration(s.jobs.others.runningCount) * cycleGapPerJob
}

func (s *Scheduler) stop() {
	close(s.stopped)
	s.workers.Wait()
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.commitErr = errStopped
}

var errStopped = errcode.NotLeader.Errorf("this master is no longer the leader")

// runCycle plans a batch of volumes, commits the result, and then starts orders and jobs. Events
// that arrive during the commit form the next batch.
func (s *Scheduler) runCycle(ctx context.Context, isTick bool) error {
	current, err := s.commitBatch(func(current *batch) error {
		s.fillBatch(current, isTick)
		return nil
	})
	if err != nil {
		return err
	}
	if current.hasDropOrder {
		if err := s.config.Log.VerifyLeader(ctx); err != nil {
			return fmt.Errorf("verify leadership: %w", err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.enqueueOrders(ctx, current.orders)
	s.startJobs(ctx)
	return nil
}

func (s *Scheduler) fillBatch(current *batch, isTick bool) {
	if s.raiseIncarnation(current) || s.recordLostLog(current) {
		return
	}
	if isTick {
		s.registry.ExpireServers(current.now)
		s.registry.Traffic.RecordSample(s.config.Samples, current.now)
	}
	s.applyServerChanges(current)
	if !s.hasInventories() {
		return
	}
	s.planDirtyVolumes(current)
	for _, operation := range current.operations {
		s.advanceOperation(current, operation)
	}
	if !s.updateSettled(isTick) {
		return
	}
	s.refillPool(current)
	if isTick {
		s.recordMergedInventories(current)
		s.removeEmptyServers(current)
		s.resumeDrains(current)
		s.startAutomaticRebalance(current)
	}
}
