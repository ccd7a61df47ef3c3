package wholecluster

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

const (
	minStepCount, maxStepCount = 3, 10
	maxStepDuration            = 1200 * time.Millisecond
	// One seed in diskRunInterval also runs with ChangesDisks.
	diskRunInterval = 5
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the random runs, and offset of the seeds of the sweep")
	seedCount = flag.Uint64("seed-count", 100, "number of random runs")
)

func TestSeeds(t *testing.T) {
	t.Parallel()
	runner := newRunner(t)
	var runCount, firedCount atomic.Int64
	t.Cleanup(func() {
		t.Logf("ran %d seeds, and a fault fired in %d", runCount.Load(), firedCount.Load())
		assert.GreaterOrEqual(t, float64(firedCount.Load()), minFiredShare*float64(runCount.Load()), "seeds in which a fault fired")
	})
	var cases []testCase
	for index := range *seedCount {
		if cases = append(cases, testCase{Seed: *firstSeed + index}); index%diskRunInterval == 0 {
			cases = append(cases, testCase{Seed: *firstSeed + index, ChangesDisks: true})
		}
	}
	for _, tc := range cases {
		t.Run(tc.String(), func(t *testing.T) {
			t.Parallel()
			if runCount.Add(1); runner.runCase(t, tc).HasFired || t.Failed() {
				firedCount.Add(1)
			}
		})
	}
}

// randomRun combines faults, operations and writes.
type randomRun struct {
	*cluster
	image   *image
	roles   []roles
	backups map[*node]*memfs.FS
	// victims are the only servers with faults of their own.
	victims []*node
	// drainedAddress is the only server that is drained, so that 14 others remain.
	drainedAddress string
	hasFired       atomic.Bool
}

// randomFaults has repeated entries for weight.
var randomFaults = []func(*randomRun){
	(*randomRun).damageVictims, (*randomRun).damageVictims, (*randomRun).damageVictims, (*randomRun).failCalls, (*randomRun).failCalls,
	(*randomRun).stopVictims, (*randomRun).restartVictims, (*randomRun).restartVictims, (*randomRun).fillDisks, (*randomRun).partitionNetwork,
	(*randomRun).disturbMasters, (*randomRun).restartCluster,
}

func (c *cluster) runRandomCase(tc *testCase, loaded *image) caseResult {
	c.repairDelay = chooseElement(c, []time.Duration{time.Second, defaultRepairDelay, master.DefaultRepairDelay})
	c.startFromImage(loaded)
	if tc.ChangesDisks && tc.Seed%2 == 1 {
		require.NoError(c.t, c.adoptLogDirectories())
		c.waitForRecovery()
	}
	r := &randomRun{cluster: c, image: loaded, backups: c.backUpServers(), roles: []roles{c.fetchRoles(c.writableVolume), c.fetchRoles(c.sealedVolume)}}
	r.victims, r.drainedAddress = r.chooseVictims(), chooseElement(c, c.servers).address
	c.sendWrites()
	// A subset of the faults lets rare combinations recur within one run.
	enabledFaults := chooseSubset(c, randomFaults)
	var work sync.WaitGroup
	for range minStepCount + c.random.IntN(maxStepCount-minStepCount) {
		if work.Go(r.runRandomWork); tc.ChangesDisks {
			r.changeRandomDisk()
		}
		time.Sleep(r.chooseDelay())
		chooseElement(c, enabledFaults)(r)
		time.Sleep(r.chooseDelay())
	}
	work.Wait()
	c.finishFaults()
	return caseResult{HasFired: r.hasFired.Load()}
}

// chooseSubset returns at least one element.
func chooseSubset[T any](c *cluster, elements []T) (subset []T) {
	for _, index := range c.random.Perm(len(elements))[:1+c.random.IntN(len(elements))] {
		subset = append(subset, elements[index])
	}
	return subset
}

// chooseDelay favours short delays, which place a fault inside an operation.
func (r *randomRun) chooseDelay() time.Duration {
	return time.Duration(r.random.Int64N(int64(maxStepDuration))) >> r.random.IntN(8)
}

// chooseVictims stays within the tolerance of the writable volume in 2 of 3 runs.
func (r *randomRun) chooseVictims() []*node {
	replicas := chooseSubset(r.cluster, r.roles[0].members[:clustermap.ReplicaCount])
	others := chooseSubset(r.cluster, slices.Concat(r.roles[0].members[clustermap.ReplicaCount:], r.roles[0].outsiders))
	if r.random.IntN(3) == 0 {
		return slices.Concat(replicas, others)
	}
	victims := slices.Concat(replicas[:min(len(replicas), clustermap.ReplicaCount-1)], others)
	return victims[:min(len(victims), clustermap.ParityShardCount)]
}

func (r *randomRun) runRandomWork() {
	roles := chooseElement(r.cluster, r.roles)
	var target string
	r.runLocked(func() { target = chooseElement(r.cluster, roles.outsiders).address })
	request := protocol.Operation{Volumes: []clustermap.VolumeID{roles.volume}}
	switch r.random.IntN(13) {
	case 0, 1:
		request.Kind = protocol.OperationSeal
	case 2, 3:
		request.Kind, request.Server, request.ShardIndex = protocol.OperationMove, target, r.random.IntN(clustermap.ShardCount)
	case 4:
		request.Kind = protocol.OperationCompact
	case 5:
		request.Kind = protocol.OperationScrub
	case 6:
		request = protocol.Operation{Kind: protocol.OperationRebalance, Fraction: 0.2}
	case 7:
		request = protocol.Operation{Kind: protocol.OperationDrain, Server: r.drainedAddress}
	default:
		r.sendWrites()
		return
	}
	// The leader continues an operation for which nobody waits, and may refuse one.
	request.ID = r.random.Uint64()
	_, err := callLeader(r.cluster, protocol.StartOperation, &request)
	r.logger.Info("simulation: operation starts", "request", request, "error", err)
}

func (r *randomRun) damageVictims() {
	roles := chooseElement(r.cluster, r.roles)
	damages := listDamages(roles.replicaCount == 0 || r.random.IntN(4) == 0)
	kind := chooseElement(r.cluster, []damageKind{flipBit, flipBit, truncateFile, loseFile, loseDirectory, unmount, rollBack, rollBack, clone})
	applied := chooseElement(r.cluster, slices.DeleteFunc(damages, func(candidate damage) bool { return candidate.Kind != kind }))
	victims := chooseSubset(r.cluster, r.victims)
	if kind == clone {
		victims = victims[:1]
	}
	if r.applyDamage(applied, roles.volume, victims, r.backups) {
		r.hasFired.Store(true)
	}
}

// failCalls fails a share of the calls with some operations, until the next failCalls.
func (r *randomRun) failCalls() {
	victims, errno := chooseSubset(r.cluster, r.victims), chooseElement(r.cluster, []string{"EIO", "EIO", "ENOSPC", "ENOSPC", "EROFS", "EACCES", "EMFILE", "ENOMEM"})
	failureRate, random := chooseElement(r.cluster, []float64{0.02, 0.1, 0.3, 1}), newRandom(r.random.Uint64(), 1)
	r.markFaults(unreadable, victims...)
	r.logger.Info("simulation: failing calls", "nodes", listAddresses(victims), "errno", errno, "rate", failureRate)
	r.setDiskHook(func(server *node, operation memfs.Operation, path string) error {
		if !slices.Contains(victims, server) || !slices.Contains(errnosByOperation[operation], errno) || random.Float64() >= failureRate {
			return nil
		}
		r.logger.Info("simulation: fault", "node", server.name, "operation", operation, "path", path)
		r.hasFired.Store(true)
		return errnos[errno]
	})
}

func (r *randomRun) stopRandomly(nodes ...*node) {
	r.stopNodes(chooseElement(r.cluster, []stopMode{shutDown, kill, cutPower, cutPowerTorn}), nodes...)
	r.hasFired.Store(true)
}

func (r *randomRun) stopVictims() { r.stopRandomly(chooseSubset(r.cluster, r.victims)...) }

// restartVictims gives some of them new addresses.
func (r *randomRun) restartVictims() {
	victims := chooseSubset(r.cluster, r.victims)
	r.stopRandomly(victims...)
	r.runLocked(func() {
		for _, victim := range victims {
			if r.random.IntN(3) == 0 {
				victim.address = fmt.Sprintf("%s:%d", victim.name, 2+r.random.IntN(1000))
			}
		}
	})
	r.startNodes(victims...)
}

func (r *randomRun) restartCluster() {
	r.stopRandomly(r.listNodes()...)
	r.startNodes(r.listNodes()...)
}

// fillDisks restarts servers with their reserves, and then leaves them no free space.
func (r *randomRun) fillDisks() {
	victims := chooseSubset(r.cluster, r.victims)
	victims = victims[:min(len(victims), clustermap.ParityShardCount)]
	r.hasReserves.Store(true)
	r.stopRandomly(victims...)
	r.startNodes(victims...)
	time.Sleep(pollInterval)
	r.hasReserves.Store(false)
	r.runLocked(func() {
		for _, victim := range victims {
			var usedBytes int
			for _, contents := range victim.fs.ReadFiles() {
				usedBytes += len(contents)
			}
			r.logger.Info("simulation: full disk", "node", victim.name)
			victim.fs.SetCapacity(int64(usedBytes))
		}
	})
}

// partitionNetwork cuts some victims and masters off from the other nodes, in one direction or in both, until
// the next partitionNetwork. The client reaches both sides in half of the cases.
func (r *randomRun) partitionNetwork() {
	isolated := slices.Concat(chooseSubset(r.cluster, r.victims), r.masters[:r.random.IntN(masterCount+1)])
	r.markFaults(unavailable, isolated...)
	addresses, direction, reachesClient := listAddresses(isolated), r.random.IntN(4), r.random.IntN(2) == 0
	r.logger.Info("simulation: partition", "nodes", addresses, "direction", direction, "reaches_client", reachesClient)
	r.network.SetPartition(func(sender, receiver string) bool {
		isOutgoing, isIncoming := slices.Contains(addresses, sender), slices.Contains(addresses, receiver)
		if isOutgoing == isIncoming || reachesClient && (sender == clientAddress || receiver == clientAddress) {
			return false
		}
		r.hasFired.Store(true)
		return isOutgoing && direction != 0 || isIncoming && direction != 1
	})
}

func (r *randomRun) disturbMasters() {
	switch victims := chooseSubset(r.cluster, r.masters); r.random.IntN(4) {
	case 0:
		r.stopRandomly(victims...)
	case 1:
		r.stopRandomly(victims...)
		r.startNodes(victims...)
	default:
		kind := chooseElement(r.cluster, []damageKind{loseDirectory, rollBack, flipBit})
		if r.applyMasterDamage(&masterDamage{kind, len(victims), "", r.random.IntN(200), r.random.IntN(8)}, r.image) {
			r.hasFired.Store(true)
		}
	}
}
