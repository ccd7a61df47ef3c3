package readbarrier

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

var duplicateSeedCount = flag.Uint64("duplicate-seed-count", 40, "number of seeds of TestDuplicatesInAPartitionReturnNoDeletedPhoto")

func TestReadQuorumNeedsContactWithAFullQuorum(t *testing.T) {
	for reachableCount := clustermap.ReadQuorumSize; reachableCount <= clustermap.QuorumSize; reachableCount++ {
		c := newCluster(t)
		server := c.servers[0]
		require.True(t, c.canSync(server, FullQuorum))
		setIsolated(c.servers[reachableCount:], true)
		contactEndTime := c.now + contactDuration
		require.True(t, c.canRead(server), "%d members within the contact", reachableCount)
		c.advanceTime(contactEndTime - c.now - 3*timeStep)
		require.True(t, c.canRead(server), "%d members at the end of the contact", reachableCount)
		c.advanceTime(contactEndTime - c.now)
		require.Equal(t, reachableCount == clustermap.QuorumSize, c.canRead(server), "%d members after the contact", reachableCount)
		setIsolated(c.servers, false)
		c.advanceTime(2 * PollTimeout)
		require.True(t, c.canRead(server))
	}
}

func TestReadsWithOtherAddressBooksUseTheFullQuorum(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	server.boot.addressBook.MergeServers(clustermap.Server{ID: 100, Version: 1})
	c.advanceTime(contactDuration)
	c.digestPollCount = 0
	read := server.startRead(ReadQuorum)
	c.deliverPolls()
	require.Equal(t, Allowed, server.CheckRead(read), "the read must need no hedge")
	require.Equal(t, clustermap.QuorumSize-1+spareSlotCount, c.digestPollCount)
}

func TestRestartedMembersWaitOnlyBesideAHolderThatMissesTheirBoots(t *testing.T) {
	for absentCount := range 2 {
		c := newCluster(t)
		setIsolated(c.servers[:absentCount], true)
		c.restartServers(c.servers[absentCount:spareIndex]...)
		c.advanceTime(2 * refusalTimeout)
		require.True(t, c.canRead(c.servers[1]))
		outcome, duration := c.finishDeletion(NewDeletion(c.placement, c.now))
		require.Equal(t, Confirmed, outcome)
		require.InDelta(t, time.Duration(absentCount)*takeoverDelay, duration, float64(roundInterval))
	}
}

func TestMemberSyncsNoFurtherEpochBeforeItsTakeover(t *testing.T) {
	c := newCluster(t)
	restarted, firstEpoch := c.servers[1], c.placement.Epoch
	c.servers[13].isIsolated = true
	c.restartServers(restarted)
	c.advanceTime(2 * refusalTimeout)
	c.commitEpoch(func(*clustermap.Placement) {})
	c.spreadEpoch()
	c.advanceTime(contactDuration / 2)
	require.Equal(t, firstEpoch, restarted.GetStatus(testVolume).SyncedEpoch)
	check := restarted.StartCheck(nil)
	require.True(t, c.canSync(restarted, FullQuorum))
	require.True(t, restarted.NeedsSync(testVolume, check), "check-stop must not count the member")
	require.True(t, c.canRead(restarted))
	c.advanceTime(takeoverDelay)
	require.False(t, restarted.NeedsSync(testVolume, check))
	c.requireSyncedEpoch(c.servers[:13])
}

// partitionRun starts copies of some isolated members beside the others, which then delete a photo.
type partitionRun struct {
	*testCluster
	random   *rand.Rand
	isolated []*testServer
	bridges  map[[2]*testServer]bool
}

// selectProcess returns a process of id that sender reaches, and whose reply its transport accepts.
func (r *partitionRun) selectProcess(sender *testServer, id clustermap.ServerID) *testServer {
	for _, process := range r.servers {
		version, _ := process.boot.GetVersion()
		isReachable := slices.Contains(r.isolated, sender) == slices.Contains(r.isolated, process) ||
			r.bridges[[2]*testServer{sender, process}] || r.bridges[[2]*testServer{process, sender}]
		if process.id == id && isReachable && sender.boot.addressBook.CheckBoot(id, version) == nil {
			return process
		}
	}
	return nil
}

func (r *partitionRun) startCopy(original *testServer) {
	r.lastBootID++
	copied := &testServer{now: &r.now, journals: original.copyJournals()}
	addressBook := clustermap.NewMap()
	addressBook.MergeServers(original.boot.addressBook.ListServers()...)
	copied.Member = NewMember(NewBoot(addressBook, clustermap.Server{ID: original.id}, r.lastBootID, r.getWallTime), buildRoute)
	copied.LoadJournal(copied.journals[testVolume].State)
	r.servers = append(r.servers, copied)
}

// readDuring keeps the contacts of the isolated processes as fresh as the links allow.
func (r *partitionRun) readDuring(duration time.Duration) {
	for range duration / timeStep {
		for _, server := range r.isolated {
			server.startRead(ReadQuorum)
		}
		r.advanceTime(timeStep)
	}
}

func (r *partitionRun) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit))) >> r.random.IntN(4)
}

// runDelete reports whether a delete was acknowledged. It sends the rounds to the processes that coordinator reaches.
func (r *partitionRun) runDelete(coordinator *testServer, step func()) bool {
	deletion := NewDeletion(r.placement, r.now)
	for {
		next := r.deliverRoundTo(deletion, func(server *testServer) bool { return r.selectProcess(coordinator, server.id) == server })
		if next.Outcome != InProgress {
			return next.Outcome == Confirmed
		}
		if next.Round == nil {
			step()
		}
	}
}

func TestDuplicatesInAPartitionReturnNoDeletedPhoto(t *testing.T) {
	acknowledgedCount := uint64(0)
	for seed := range *duplicateSeedCount {
		r := &partitionRun{testCluster: newCluster(t), random: rand.New(rand.NewPCG(seed, 0)), bridges: map[[2]*testServer]bool{}}
		duplicateCount := 3 + r.random.IntN(3)
		// The others need every copy for a quorum, so the isolated side is as large as it can be.
		isolatedCount := clustermap.ParityShardCount + duplicateCount
		others := slices.Clone(r.servers[isolatedCount:spareIndex])
		r.isolated, r.resolveReceiver = slices.Clone(r.servers[:isolatedCount]), func(_ *testServer, id clustermap.ServerID) *testServer { return r.servers[id-1] }
		r.readDuring(r.drawDuration(2 * contactDuration))
		r.resolveReceiver = r.selectProcess
		// A bridge keeps a member that has no copy in contact with a few of the others, but not with the coordinator.
		if r.random.IntN(2) == 0 {
			for _, other := range others[1:][:1+r.random.IntN(len(others)-1)] {
				r.bridges[[2]*testServer{r.isolated[isolatedCount-1], other}] = true
			}
		}
		for _, original := range r.isolated[:duplicateCount] {
			r.readDuring(r.drawDuration(contactDuration))
			r.startCopy(original)
		}
		r.readDuring(r.drawDuration(4 * contactDuration))
		clear(r.bridges)
		if !r.runDelete(others[0], func() { r.readDuring(timeStep) }) {
			continue
		}
		acknowledgedCount++
		for _, server := range r.servers {
			require.False(t, r.canRead(server) && server.countTombstones() == 0, "seed %d: returned delete on server %d", seed, server.id)
		}
	}
	require.Greater(t, acknowledgedCount, *duplicateSeedCount*9/10, "the copies must take over")
}
