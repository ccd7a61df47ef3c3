package wholecluster

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// testCase is one run of a cluster. Without an Operation, it is the random run of Seed. With an Operation
// and no fault, it traces the disk calls.
type testCase struct {
	Seed      uint64
	Operation string
	// Precondition is a key of preconditions, or empty.
	Precondition string
	CallFault    *callFault
	Damage       *damage
	// Victims is a key of victimSelectors, for Damage.
	Victims      string
	MasterDamage *masterDamage
	// FileFault replaces the fields other than Seed.
	FileFault *fileFault
	// ChangesDisks adds disk commands to a random run, and log directories to every second.
	ChangesDisks bool
	// Scenario is a key of scenarios, or empty. It replaces the other fields.
	Scenario string
}

type caseResult struct {
	HasFired bool
	Calls    []tracedCall
}

// victimSelectors choose members of a volume. The first three stay within the tolerance.
var victimSelectors = map[string]func(roles) []*node{
	"first":  func(r roles) []*node { return r.members[:1] },
	"second": func(r roles) []*node { return r.members[1:2] },
	"four":   func(r roles) []*node { return slices.Concat(r.members[:2], r.members[3:5]) },
	"three":  func(r roles) []*node { return r.members[:clustermap.ReplicaCount] },
	"five":   func(r roles) []*node { return r.members[:clustermap.ParityShardCount+1] },
	"ten":    func(r roles) []*node { return r.members[clustermap.ParityShardCount:] },
	"all":    func(r roles) []*node { return slices.Concat(r.members, r.outsiders) },
}

func (tc *testCase) String() string {
	name := tc.Operation
	if tc.Precondition != "" {
		name += "-" + tc.Precondition
	}
	switch {
	case tc.Scenario != "":
		return tc.Scenario
	case tc.FileFault != nil:
		return tc.FileFault.String()
	case tc.ChangesDisks:
		return fmt.Sprint("disks-", tc.Seed)
	case tc.Operation == "":
		return fmt.Sprint(tc.Seed)
	case tc.CallFault != nil:
		return fmt.Sprintf("%s/%s", name, tc.CallFault)
	case tc.Damage != nil:
		return fmt.Sprintf("%s/%s/%s", name, tc.Damage, tc.Victims)
	case tc.MasterDamage != nil:
		return fmt.Sprintf("%s/%s", name, tc.MasterDamage)
	default:
		return name
	}
}

// runSweepCase injects one fault into an operation, and then writes, restarts the victims and requires recovery.
func (c *cluster) runSweepCase(tc *testCase, loaded *image) (result caseResult) {
	c.startFromImage(loaded)
	if prepareLayout := layouts[tc.Operation]; prepareLayout != nil {
		require.NoError(c.t, prepareLayout(c))
		c.waitForRecovery()
	}
	backups, running := c.backUpServers(), findOperation(tc.Operation)
	// The backups lack these writes.
	require.NoError(c.t, runConcurrently(c.uploadPhotos, c.deletePhotos))
	volume := c.writableVolume
	if running.usesSealedVolume {
		volume = c.sealedVolume
	}
	roles := c.fetchRoles(volume)
	if tc.Precondition != "" {
		preconditions[tc.Precondition](c, roles, backups)
	}
	runOperation := func() error { return running.run(c, roles) }
	switch {
	case tc.CallFault != nil:
		listVictims := c.armCallFault(tc.CallFault, roles)
		_ = runOperation() // A fault may fail it.
		c.sendWrites()
		result.HasFired = len(listVictims()) > 0
	case tc.Damage != nil:
		c.interruptOperation(runOperation, func() {
			result.HasFired = c.applyDamage(*tc.Damage, volume, victimSelectors[tc.Victims](roles), backups)
		})
		c.runAfterDamage(tc.Damage, victimSelectors[tc.Victims](roles))
	case tc.MasterDamage != nil:
		require.NoError(c.t, runOperation())
		result.HasFired = c.applyMasterDamage(tc.MasterDamage, loaded)
		c.sendWrites()
	default:
		result = caseResult{HasFired: true, Calls: c.traceCalls(runOperation, roles)}
	}
	c.finishFaults()
	return result
}

// interruptOperation calls interrupt at one of the first writes of the operation, or after it if it has fewer.
func (c *cluster) interruptOperation(runOperation func() error, interrupt func()) {
	const maxWriteCount = 60
	var once sync.Once
	var remainingCount atomic.Int64
	remainingCount.Store(1 + c.random.Int64N(maxWriteCount))
	c.setDiskHook(func(_ *node, operation memfs.Operation, _ string) error {
		if slices.Contains(mutatingOperations, operation) && remainingCount.Add(-1) == 0 {
			once.Do(interrupt)
		}
		return nil
	})
	_ = runOperation() // The interruption may fail it.
	once.Do(interrupt)
}

// runAfterDamage gives the servers the time to notice the damage or to act on it.
func (c *cluster) runAfterDamage(applied *damage, victims []*node) {
	time.Sleep(time.Second)
	c.readAllPhotos()
	c.sendWrites()
	if applied.Kind == clone {
		c.startNodes(victims...)
		time.Sleep(time.Second)
		c.sendWrites()
	}
}

func (c *cluster) traceCalls(runOperation func() error, roles roles) (calls []tracedCall) {
	isTraced := map[tracedCall]bool{}
	c.observeCalls(func(server *node, observed call, _ string) error {
		c.runLocked(func() { isTraced[tracedCall{roles.getRole(server), observed}] = true })
		return nil
	})
	require.NoError(c.t, runOperation())
	c.runLocked(func() {
		for traced := range isTraced {
			calls = append(calls, traced)
		}
	})
	return calls
}
