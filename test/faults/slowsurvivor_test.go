package faults

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func isSync(operation memfs.Operation) bool {
	return operation == memfs.Sync || operation == memfs.SyncDirectory
}

// delaySyncs makes the syncs of fs run one at a time, each for duration.
func delaySyncs(fs *memfs.FS, duration time.Duration) {
	var device sync.Mutex
	fs.SetHook(func(operation memfs.Operation, _ string) error {
		if isSync(operation) {
			device.Lock()
			defer device.Unlock()
			time.Sleep(duration)
		}
		return nil
	})
}

func TestReadsMeetTheirBoundDuringARepairWithTwoSlowSurvivors(t *testing.T) {
	const volumeCount, syncDuration, readDuration = 60, 100 * time.Millisecond, 15 * time.Second
	t.Parallel()
	m := startMemoryCluster(t, 1)
	for range volumeCount {
		sealed := m.selectEmptyVolume()
		sealed.uploadPhotos(2, photoSize)
		sealed.runOperation("seal")
	}
	racks := m.listRacks()
	for _, server := range racks["1"][:2] {
		delaySyncs(m.findMachine(server).fs, syncDuration)
	}
	stopReads := m.startReads(racks["2"][0])
	for _, server := range racks["0"][:clustermap.ParityShardCount] {
		stopServers(m.findMachine(server))
	}
	time.Sleep(readDuration)
	stopReads()
	for _, running := range m.machines {
		running.fs.SetHook(nil)
	}
	for _, server := range racks["0"][:clustermap.ParityShardCount] {
		m.startServers(m.findMachine(server))
	}
	m.verifyRecovery()
}

func TestReadsContinueWhileFiveMembersTakeSecondsToPersistAnEpoch(t *testing.T) {
	const syncDuration = 6 * time.Second
	t.Parallel()
	m := startMemoryCluster(t, 1)
	v := m.createSealedVolume()
	members := v.listMembers()
	slow := members[:clustermap.ParityShardCount+1]
	for _, server := range slow {
		delaySyncs(m.findMachine(server).fs, syncDuration)
	}
	stopReads := m.startReads(members[len(slow)])
	waitForMove := v.startCommand(v.buildMoveCommand(paritySlot, v.listNonMembers()[0])...)
	time.Sleep(syncDuration)
	stopReads()
	for _, server := range slow {
		m.findMachine(server).fs.SetHook(nil)
	}
	waitForMove()
	m.verifyRecovery()
}

// stallSyncs blocks every sync on servers until the result is called.
func (m *memoryCluster) stallSyncs(servers ...*localcluster.Node) (resumeSyncs func()) {
	ctx, cancel := context.WithCancel(m.T.Context())
	for _, server := range servers {
		m.findMachine(server).fs.SetHook(func(operation memfs.Operation, _ string) error {
			if isSync(operation) {
				<-ctx.Done()
			}
			return nil
		})
	}
	return cancel
}

// The 10 remaining members include the move's target and 4 that have persisted neither of its epochs.
func TestReadsContinueWithFourMembersDownAndFourThatMissedAMove(t *testing.T) {
	t.Parallel()
	m := startMemoryCluster(t, 1)
	v := m.createSealedVolume()
	groups := slices.Collect(slices.Chunk(v.listMembers(), clustermap.ParityShardCount))
	stalled, stopped := groups[0], groups[1]
	resumeSyncs := m.stallSyncs(stalled...)
	v.moveShard(len(stalled)+len(stopped), v.listNonMembers()[0])
	stopReads := m.startReads(stalled[0])
	for _, server := range stopped {
		stopServers(m.findMachine(server))
	}
	time.Sleep(6 * readbarrier.PollTimeout)
	stopReads()
	resumeSyncs()
	for _, server := range stopped {
		m.startServers(m.findMachine(server))
	}
	m.verifyRecovery()
}
