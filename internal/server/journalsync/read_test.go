package journalsync

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// startUnansweredRead returns a table without pollers, and a read that waits for its sync.
func startUnansweredRead() (*Table, readbarrier.Read) {
	placement := &clustermap.Placement{Volume: testVolume}
	for slot := range placement.Members {
		placement.Members[slot] = clustermap.ServerID(slot + 1)
	}
	member := readbarrier.NewMember(readbarrier.NewBoot(clustermap.NewMap(), clustermap.Server{ID: placement.Members[0]}, 1, time.Now().UnixNano), nil)
	member.LoadJournal(tombstone.State{Placement: placement})
	read := member.StartRead(testVolume, readbarrier.FullQuorum, 0)
	return &Table{
		member:        member,
		pendingWrites: map[clustermap.VolumeID]*pendingWrites{},

		writeFailureTimes: map[clustermap.VolumeID]time.Time{},
	}, read
}

func TestSyncWaitEndsEarlyOnlyIfWritesAreStalled(t *testing.T) {
	for name, testCase := range map[string]struct {
		writeDurations []time.Duration
		readDelay      time.Duration
		expectedWait   time.Duration
	}{
		"no write":                   {nil, 0, syncWaitTimeout},
		"writes make progress":       {[]time.Duration{200 * time.Millisecond, 400 * time.Millisecond, 600 * time.Millisecond}, 0, syncWaitTimeout},
		"write stalls during a read": {[]time.Duration{time.Minute}, 0, writeStallTimeout},
		"write stalls before a read": {[]time.Duration{time.Minute}, writeStallTimeout, stallCheckInterval},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				table, read := startUnansweredRead()
				for _, duration := range testCase.writeDurations {
					table.startWrite(testVolume)
					defer time.AfterFunc(duration, func() { table.finishWrite(testVolume, nil) }).Stop()
				}
				time.Sleep(testCase.readDelay)
				startTime := time.Now()
				require.Equal(t, readbarrier.Waiting, table.waitForSync(t.Context(), read))
				require.Equal(t, testCase.expectedWait, time.Since(startTime))
			})
		})
	}
}

func TestSyncWaitEndsAfterOneRetryOfAFailingQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, _ := startUnansweredRead()
		table.startTime = time.Now()
		for id := clustermap.ServerID(2); id <= clustermap.ShardCount; id++ {
			if id >= clustermap.QuorumSize {
				poll, _ := table.member.StartPoll(id, 0)
				table.member.FailPoll(poll, 0)
			}
		}
		time.Sleep(time.Millisecond)
		startTime := time.Now()
		read := table.member.StartRead(testVolume, readbarrier.FullQuorum, table.readClock())
		require.Equal(t, readbarrier.Waiting, table.waitForSync(t.Context(), read))
		require.Equal(t, 200*time.Millisecond, time.Since(startTime))
	})
}

func TestFailedWriteEndsOnlyTheSyncWaitsInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, read := startUnansweredRead()
		failingWrite := journalWrite{testVolume, func() error { return syscall.EROFS }}
		time.AfterFunc(time.Millisecond, func() { _ = table.runWrite(failingWrite) })
		for _, expectedWait := range []time.Duration{stallCheckInterval, syncWaitTimeout} {
			startTime := time.Now()
			require.Equal(t, readbarrier.Waiting, table.waitForSync(t.Context(), read))
			require.Equal(t, expectedWait, time.Since(startTime))
		}
	})
}

// The server's clock stops during a suspend, so its last sync seems recent afterwards.
func TestEarlierSyncServesNoReadAfterASuspend(t *testing.T) {
	c := startCluster(t, clustermap.ShardCount, newMemoryFS)
	suspended := c.tables[13]
	require.False(t, c.readIsDeleted(suspended, testPhoto))
	suspendTime := time.Now()
	stopServers(suspended)
	require.NoError(t, c.tables[0].Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 100}))
	suspended.startTime = suspended.startTime.Add(time.Since(suspendTime))

	err := suspended.WaitForReadBarrier(t.Context(), suspended.StartReadBarrier(testVolume))
	require.True(t, err != nil || hasTombstone(suspended, testPhoto), "the server answers a read and lacks an acknowledged tombstone")
}
