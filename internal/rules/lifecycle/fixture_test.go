package lifecycle

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// spareServer is the first server outside the fixture's placement, whose members are 1 to 14.
const spareServer = clustermap.ServerID(clustermap.ShardCount + 1)

// fixture scripts the inputs of one Planner.
type fixture struct {
	t           *testing.T
	planner     Planner
	environment Environment
	record      *Record
	reports     []Report
	outcomes    []Outcome
	downTimes   map[clustermap.ServerID]time.Time
	// faults gives the fault of servers in downTimes that still send heartbeats.
	faults      map[clustermap.ServerID]protocol.ServerFault
	fullServers []clustermap.ServerID
	racks       map[clustermap.ServerID]string
	// reportLag is the age of each ServerState.ReportTime.
	reportLag time.Duration
}

// newFixture returns a healthy volume. Servers 1 to 3 are the replicas of an unsealed one.
func newFixture(t *testing.T, state clustermap.State) *fixture {
	f := &fixture{t: t, downTimes: map[clustermap.ServerID]time.Time{}, faults: map[clustermap.ServerID]protocol.ServerFault{}}
	f.environment = Environment{
		Config: Config{LeaseDuration: 2 * time.Second, RepairDelay: time.Minute, GarbageThreshold: 0.3, MaxGarbageAge: time.Hour, ScrubInterval: time.Hour},
		Now:    time.Unix(1e9, 0), Incarnation: 1, Random: rand.New(rand.NewPCG(1, 2)),
		GetServer: func(id clustermap.ServerID) ServerState {
			state := ServerState{IsLive: f.downTimes[id].IsZero(), DownTime: f.downTimes[id], Fault: f.faults[id], FreeBytes: 1 << 30, Rack: f.racks[id]}
			state.ReportTime = f.environment.Now.Add(-f.reportLag)
			if slices.Contains(f.fullServers, id) {
				state.FreeBytes = 0
			}
			return state
		},
		ChooseTarget: func(_ *clustermap.Placement, slot int, _ ...clustermap.ServerID) (clustermap.ServerID, error) {
			return spareServer + clustermap.ServerID(slot), nil
		},
	}
	placement := &clustermap.Placement{Volume: 1, Epoch: clustermap.Epoch{Incarnation: 1, Counter: 5}, State: state, MarksBeforeUpload: true}
	f.record = &Record{Volume: 1, Placement: placement, ScrubTime: f.environment.Now}
	for slot := range placement.Members {
		member := clustermap.ServerID(slot + 1)
		placement.Members[slot] = member
		if state == clustermap.Sealed {
			placement.Generation = 7
			f.installShard(Holder{member, slot}, placement.Generation)
		} else if slot < clustermap.ReplicaCount {
			placement.Replicas = append(placement.Replicas, member)
			f.editReport(member).Replica = &protocol.ReplicaReport{IsCaughtUp: true}
		}
	}
	f.reportSyncs(placement.Members[:]...)
	return f
}

func (f *fixture) editReport(server clustermap.ServerID) *Report {
	index := slices.IndexFunc(f.reports, func(report Report) bool { return report.Server == server })
	if index < 0 {
		index, f.reports = len(f.reports), append(f.reports, Report{Server: server})
	}
	return &f.reports[index]
}

func (f *fixture) installShard(holder Holder, generation clustermap.Generation) {
	report := f.editReport(holder.Server)
	shard := protocol.ShardCopy{Generation: generation, ShardIndex: holder.Slot, InstallID: clustermap.InstallID(f.environment.Random.Uint64())}
	report.Shards = append(report.Shards, protocol.ShardReport{ShardCopy: shard, IsVerified: true})
}

func (f *fixture) reportSyncs(servers ...clustermap.ServerID) {
	for _, server := range servers {
		report := f.editReport(server)
		report.Epoch, report.SyncedEpoch = f.record.Placement.Epoch, f.record.Placement.Epoch
	}
}

func (f *fixture) stopServers(servers ...clustermap.ServerID) {
	for _, server := range servers {
		f.downTimes[server] = f.environment.Now
	}
}

func (f *fixture) setFault(server clustermap.ServerID, fault protocol.ServerFault) {
	f.stopServers(server)
	f.faults[server] = fault
}

// planAfter advances the time by delay, plans once, and commits the change.
func (f *fixture) planAfter(delay time.Duration) Decision {
	f.environment.Now = f.environment.Now.Add(delay)
	decision := f.planner.Plan(&f.environment, f.record, f.reports)
	if decision.Change != nil {
		f.record, f.outcomes = decision.Change.Record, append(f.outcomes, decision.Change.Outcomes...)
	}
	return decision
}

// runJob requires that the next decision is a job of kind, and completes it with status.
func (f *fixture) runJob(kind protocol.JobKind, status protocol.JobStatus) *Job {
	f.t.Helper()
	job := f.planAfter(0).Job
	require.NotNil(f.t, job)
	require.Equal(f.t, kind, job.Kind)
	f.planner.StartJob(job, f.reports)
	for _, target := range job.Targets {
		f.installShard(target, job.Generation)
	}
	f.planner.FinishJob(&status, nil, f.environment.Now)
	return job
}

func listOrders(decision Decision, kind OrderKind) []Order {
	return slices.DeleteFunc(slices.Clone(decision.Orders), func(order Order) bool { return order.Kind != kind })
}

// newFixtureWithUnindexedNeedle returns a sealed volume whose logs were found to hold a needle that its index lacks.
func newFixtureWithUnindexedNeedle(t *testing.T) *fixture {
	f := newFixture(t, clustermap.Sealing)
	f.runJob(protocol.JobEncode, protocol.JobStatus{})
	f.planAfter(0)
	f.reportSyncs(f.record.Placement.Members[:]...)
	f.runJob(protocol.JobCheckReplica, protocol.JobStatus{MissingNeedleCount: 1})
	return f
}
