package faults

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// durableStep identifies one sync of a volume's files, in a way that is the same for every volume.
type durableStep struct {
	// operation is the Sync of a file, or the Rename or Remove that a directory sync makes durable.
	operation    memfs.Operation
	subdirectory datadir.Subdirectory
	// ordinal counts the syncs of this kind on one server, and serverCount the servers that have reached it.
	ordinal, serverCount int
}

// isCrashPoint selects the first server that reaches a step, the last replica, and the first server after a quorum.
func (s durableStep) isCrashPoint() bool {
	return s.serverCount == 1 || s.serverCount == clustermap.QuorumSize+1 || s.subdirectory == datadir.Replicas && s.serverCount == clustermap.ReplicaCount
}

// powerLoss stops all disks at once, before the first durable step of a volume that is not in testedSteps.
type powerLoss struct {
	volume string
	// started is closed when the disks stop, and captured once their durable contents are copied.
	started, captured chan struct{}

	mutex        sync.Mutex
	hasStarted   bool
	testedSteps  map[durableStep]bool
	serverCounts map[durableStep]int
}

func (m *memoryCluster) schedulePowerLoss(v *volume, testedSteps map[durableStep]bool) *powerLoss {
	loss := &powerLoss{
		volume: v.id.String(), started: make(chan struct{}), captured: make(chan struct{}),
		testedSteps: testedSteps, serverCounts: map[durableStep]int{},
	}
	for _, running := range m.machines {
		running.fs.SetHook(loss.newHook())
	}
	return loss
}

func (p *powerLoss) newHook() memfs.Hook {
	ordinals, unsyncedChanges := map[durableStep]int{}, map[string]memfs.Operation{}
	countStep := func(operation memfs.Operation, directory string) {
		step := durableStep{operation: operation, subdirectory: datadir.Subdirectory(filepath.Base(directory))}
		ordinals[step]++
		step.ordinal = ordinals[step]
		p.serverCounts[step]++
		step.serverCount = p.serverCounts[step]
		if step.isCrashPoint() && !p.testedSteps[step] {
			p.testedSteps[step], p.hasStarted = true, true
			close(p.started)
		}
	}
	return func(operation memfs.Operation, path string) error {
		p.mutex.Lock()
		switch isVolumeFile := strings.Contains(path, p.volume); {
		case p.hasStarted:
		case isVolumeFile && (operation == memfs.Rename || operation == memfs.Remove):
			unsyncedChanges[filepath.Dir(path)] = operation
		case isVolumeFile && operation == memfs.Sync:
			countStep(operation, filepath.Dir(path))
		case operation == memfs.SyncDirectory && unsyncedChanges[path] != "":
			countStep(unsyncedChanges[path], path)
			delete(unsyncedChanges, path)
		}
		hasStarted := p.hasStarted
		p.mutex.Unlock()
		if !hasStarted {
			return nil
		}
		<-p.captured
		return syscall.EIO
	}
}

// startAfterAcknowledgement starts the power loss, and returns false if it has already started.
func (p *powerLoss) startAfterAcknowledgement() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasStarted {
		return false
	}
	p.hasStarted = true
	close(p.started)
	return true
}

// restartAfterPowerLoss waits for loss. Half of the disks then lose all unsynced writes, and half a random part.
func (m *memoryCluster) restartAfterPowerLoss(loss *powerLoss, seed int) {
	<-loss.started
	m.stopMaster()
	for index, crashed := range m.machines {
		if (index+seed)%2 == 0 {
			crashed.fs = crashed.fs.Crash()
		} else {
			crashed.fs = crashed.fs.CrashTorn(uint64(seed*len(m.machines) + index))
		}
	}
	close(loss.captured)
	stopServers(m.machines...)
	m.startAllNodes()
}

// errPowerLost replaces the result of a request that returned after the disks had stopped.
var errPowerLost = errors.New("power was lost before the acknowledgement")

// crashAtEachStep repeats an action on new volumes, with a power loss at another step each time, and
// finally right after the acknowledgement. The action passes its result through finishAction.
// If isCommand is set, the nodes stop only once the leader has its operation: a background job can reach a step
// first, and a command that finds no node fails at once.
func crashAtEachStep(t *testing.T, minStepCount int, isCommand bool, prepareAction func(v *volume) (runAction func(finishAction func(error) error) error)) {
	m := startMemoryCluster(t, 1)
	testedSteps := map[durableStep]bool{}
	for crashCount := 0; crashCount == len(testedSteps); crashCount++ {
		v := m.selectEmptyVolume()
		v.uploadPhotos(deletedCount+2, shard.BlockSize)
		v.uploadPhotos(1, 2*photoSize)
		runAction := prepareAction(v)
		loss := m.schedulePowerLoss(v, testedSteps)
		var action errgroup.Group
		var hasReturned atomic.Bool
		action.Go(func() error {
			return runAction(func(err error) error {
				hasReturned.Store(true)
				if loss.startAfterAcknowledgement() {
					return err
				}
				return errPowerLost
			})
		})
		if <-loss.started; isCommand {
			m.waitForCondition("the leader has the operation", func() bool {
				return hasReturned.Load() || slices.ContainsFunc(m.getStatus().Operations, func(operation protocol.OperationProgress) bool { return !operation.IsAutomatic })
			})
		}
		m.restartAfterPowerLoss(loss, crashCount)
		m.verifyReads()
		if err := action.Wait(); !errors.Is(err, errPowerLost) {
			require.NoError(t, err)
		}
		m.WaitUntil(m.checkRedundancy)
	}
	t.Logf("lost power before %d steps", len(testedSteps))
	require.GreaterOrEqual(t, len(testedSteps), minStepCount)
	m.verifyRecovery()
}

func TestPowerLossAtEachStepOfAnUpload(t *testing.T) {
	t.Parallel()
	crashAtEachStep(t, 2, false, func(v *volume) func(func(error) error) error {
		primary, content := v.listReplicas()[0], harness.GenerateContent(photoSize)
		return func(finishAction func(error) error) error {
			id, err := v.sendUpload(primary, content)
			if err = finishAction(err); err == nil {
				v.RecordPhoto(id, content)
			}
			return err
		}
	})
}

func TestPowerLossAtEachStepOfADelete(t *testing.T) {
	t.Parallel()
	crashAtEachStep(t, 2, false, func(v *volume) func(func(error) error) error {
		coordinator, photo := v.listMembers()[0], v.photos[0]
		return func(finishAction func(error) error) error {
			return photo.RecordDelete(func() error { return finishAction(v.sendDelete(coordinator, photo)) })
		}
	})
}

func TestPowerLossAtEachStepOfATask(t *testing.T) {
	tasks := map[string]task{"seal": prepareSeal, "compaction": prepareCompaction, "move": prepareMove, "repair": prepareRepair}
	runCases(t, tasks, func(t *testing.T, prepareTask task) {
		crashAtEachStep(t, 3, true, func(v *volume) func(func(error) error) error {
			command := prepareTask(v)
			return func(finishAction func(error) error) error {
				// The command must succeed even if the power was lost.
				_, err := v.TryCommand(command...)
				return cmp.Or(err, finishAction(nil))
			}
		})
	})
}
