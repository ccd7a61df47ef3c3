package readbarrier

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

const (
	testVolume clustermap.VolumeID = 1
	// spareIndex is the index of the server that holds no slot at first.
	spareIndex = clustermap.ShardCount
	timeStep   = 50 * time.Millisecond
)

// testCluster delivers messages without delay between servers that are not isolated.
type testCluster struct {
	t          *testing.T
	now        Instant
	servers    []*testServer
	placement  *clustermap.Placement
	lastBootID clustermap.BootID
	// pollCount counts the polls of both kinds.
	pollCount, digestPollCount int
	queryCount                 int
	tombstoneCount             int
	// resolveReceiver, if set, returns the process of id that sender reaches, or nil.
	resolveReceiver func(sender *testServer, id clustermap.ServerID) *testServer
}

type testServer struct {
	*Member
	now        *Instant
	journals   map[clustermap.VolumeID]*tombstone.Contents
	isIsolated bool
	// hasStalledDisk makes the server answer polls without persisting anything.
	hasStalledDisk bool
	// cannotDial fails the server's own polls, but not its digest polls or its answers.
	cannotDial bool
	// refusesDigestPolls is set for a server of release f728bdf.
	refusesDigestPolls bool
}

func buildRoute(placement *clustermap.Placement) *clustermap.Route {
	return &clustermap.Route{Placement: placement}
}

// newCluster returns 14 synced members, of which only the first was told the placement.
func newCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, placement: &clustermap.Placement{Volume: testVolume}}
	for index := range spareIndex + 1 {
		member := c.newMember(clustermap.Server{ID: clustermap.ServerID(index + 1)}, 1)
		c.servers = append(c.servers, &testServer{Member: member, now: &c.now, journals: map[clustermap.VolumeID]*tombstone.Contents{}})
	}
	c.lastBootID = 1
	c.commitEpoch(func(p *clustermap.Placement) {
		for slot := range p.Members {
			p.Members[slot] = c.servers[slot].id
		}
	})
	c.deliverPolls()
	return c
}

func (c *testCluster) newMember(storedEntry clustermap.Server, bootID clustermap.BootID) *Member {
	addressBook := clustermap.NewMap()
	addressBook.MergeServers(storedEntry)
	return NewMember(NewBoot(addressBook, clustermap.Server{ID: storedEntry.ID}, bootID, c.getWallTime), buildRoute)
}

// commitEpoch tells the first server alone of a new placement.
func (c *testCluster) commitEpoch(change func(*clustermap.Placement)) {
	next := *c.placement
	next.Epoch.Counter++
	change(&next)
	c.placement = &next
	c.servers[0].persistUpdate(next.Volume, buildRoute(&next), nil)
}

func (c *testCluster) replaceLastMember() {
	c.commitEpoch(func(p *clustermap.Placement) { p.Members[13] = c.servers[spareIndex].id })
}

func (c *testCluster) getWallTime() int64 { return int64(time.Hour + c.now) }

func setIsolated(servers []*testServer, isIsolated bool) {
	for _, server := range servers {
		server.isIsolated = isIsolated
	}
}

// stallDisks also keeps servers from polling, because they could not persist the replies.
func stallDisks(servers []*testServer) {
	for _, server := range servers {
		server.hasStalledDisk = true
	}
}

func (c *testCluster) restartServers(servers ...*testServer) {
	for _, server := range servers {
		c.lastBootID++
		server.Member = c.newMember(server.boot.RefreshEntry(), c.lastBootID)
		for _, journal := range server.journals {
			server.LoadJournal(journal.State)
		}
	}
}

func (s *testServer) persistUpdate(volume clustermap.VolumeID, route *clustermap.Route, tombstones []tombstone.Tombstone) {
	if s.hasStalledDisk {
		return
	}
	if route == nil {
		route = &clustermap.Route{}
	}
	if s.journals[volume] == nil {
		s.journals[volume] = &tombstone.Contents{}
	}
	s.journals[volume].Apply(s.PlanUpdate(volume, route.Placement, tombstones))
	s.ObserveJournal(s.journals[volume].State, *s.now)
}

func storeTombstones(servers []*testServer, firstKey, count int) {
	tombstones := make([]tombstone.Tombstone, count)
	for index := range tombstones {
		tombstones[index].Key = photoid.Key(firstKey + index)
	}
	for _, server := range servers {
		server.persistUpdate(testVolume, nil, tombstones)
	}
}

func (s *testServer) copyJournals() map[clustermap.VolumeID]*tombstone.Contents {
	copies := map[clustermap.VolumeID]*tombstone.Contents{}
	for volume, journal := range s.journals {
		copies[volume] = new(tombstone.Contents)
		copies[volume].Apply(tombstone.Update{Placement: journal.Placement, Tombstones: journal.Log.Entries})
	}
	return copies
}

func (s *testServer) countTombstones() int { return len(s.journals[testVolume].Log.Entries) }

// takeActions leaves the digest polls for sendPolls.
func (s *testServer) takeActions() (actions Actions) {
	s.TakeActions(&actions)
	s.actions.DigestPolls = actions.DigestPolls
	return actions
}

func (s *testServer) startRead(quorum Quorum) Read { return s.StartRead(testVolume, quorum, *s.now) }

// canSync delivers all due polls after a request has arrived, and those of one hedge.
func (c *testCluster) canSync(server *testServer, quorum Quorum) bool {
	read := server.startRead(quorum)
	c.deliverPolls()
	if server.CheckRead(read) == Waiting {
		c.advanceTime(2 * timeStep)
	}
	return server.CheckRead(read) == Allowed
}

func (c *testCluster) canRead(server *testServer) bool { return c.canSync(server, ReadQuorum) }

// sendPolls sends the due polls of sender, and returns a function for each that delivers its result.
func (c *testCluster) sendPolls(sender *testServer) (deliveries []func()) {
	if c.now >= sender.GetWakeTime() {
		sender.AdvanceSyncs(c.now)
	}
	polls := sender.actions.DigestPolls
	sender.actions.DigestPolls = nil
	for _, poll := range polls {
		deliveries = append(deliveries, c.answerDigestPoll(sender, c.getReceiver(sender, poll.Peer), poll.DigestPoll))
	}
	for _, listed := range c.servers[:spareIndex+1] {
		receiver := c.getReceiver(sender, listed.id)
		if sender.peers[receiver.id] == nil || sender.hasStalledDisk {
			continue
		}
		if poll, _ := sender.StartPoll(receiver.id, c.now); poll != nil {
			deliveries = append(deliveries, c.answerPoll(sender, receiver, poll))
		}
	}
	return deliveries
}

func (c *testCluster) getReceiver(sender *testServer, id clustermap.ServerID) *testServer {
	if c.resolveReceiver == nil {
		return c.servers[id-1]
	}
	return cmp.Or(c.resolveReceiver(sender, id), &testServer{Member: c.servers[id-1].Member, isIsolated: true})
}

func (c *testCluster) answerDigestPoll(sender, receiver *testServer, poll protocol.DigestPoll) (deliver func()) {
	c.pollCount++
	c.digestPollCount++
	require.LessOrEqual(c.t, len(poll.Volumes), protocol.MaxDigestPollVolumeCount)
	switch {
	case receiver.refusesDigestPolls:
		return func() { sender.FailDigestPoll(receiver.id, &poll) }
	case sender.isIsolated || receiver.isIsolated:
		return func() {}
	}
	receiver.AnswerDigestPoll(&poll)
	return func() { sender.FinishDigestPoll(&poll, c.now) }
}

func (c *testCluster) answerPoll(sender, receiver *testServer, poll *Poll) (deliver func()) {
	c.pollCount++
	c.queryCount += len(poll.Request.Queries)
	if sender.isIsolated || receiver.isIsolated || sender.cannotDial {
		return func() { sender.FailPoll(poll, c.now) }
	}
	for _, query := range poll.Request.Queries {
		receiver.persistUpdate(query.Volume, query.Route, nil)
	}
	receiver.boot.addressBook.MergeServers(poll.Request.Sender)
	response := receiver.AnswerPoll(poll.Request, c.now)
	return func() {
		previousCount := c.tombstoneCount
		for _, delta := range response.Deltas {
			tombstones, err := tombstone.DecodeList(delta.Tombstones)
			require.NoError(c.t, err)
			c.tombstoneCount += len(tombstones)
			sender.persistUpdate(delta.Volume, delta.Route, tombstones)
		}
		require.LessOrEqual(c.t, c.tombstoneCount-previousCount, maxTombstonesPerResponse)
		sender.FinishPoll(poll, response, c.now)
	}
}

func deliverResults(deliveries []func()) {
	for _, deliver := range deliveries {
		deliver()
	}
}

// exchangeJournals makes sender query every peer at once, and returns the deliveries of the results.
func (c *testCluster) exchangeJournals(sender *testServer) []func() {
	for _, l := range sender.volumes[testVolume].links {
		sender.requestQuery(l)
	}
	return c.sendPolls(sender)
}

// deliverPolls runs polls until none is due.
func (c *testCluster) deliverPolls() {
	for range 20 {
		previousCount := c.pollCount
		for _, server := range c.servers {
			deliverResults(c.sendPolls(server))
		}
		if c.pollCount == previousCount {
			return
		}
	}
	c.t.Fatal("polls continue although no time passes")
}

// spreadEpoch lets the members that have an epoch deliver it to the others.
func (c *testCluster) spreadEpoch() {
	for range 2 * (epochPollCount + 2) {
		c.now += minEpochPollInterval
		c.deliverPolls()
	}
}

func (c *testCluster) advanceTime(duration time.Duration) {
	for range duration / timeStep {
		c.now += timeStep
		c.deliverPolls()
	}
}

func (c *testCluster) requireSyncedEpoch(servers []*testServer) {
	c.t.Helper()
	for _, server := range servers {
		require.Equal(c.t, c.placement.Epoch, server.GetStatus(c.placement.Volume).SyncedEpoch, "server %d", server.id)
	}
}

// deliverRound sends the next round of deletion, if one is due.
func (c *testCluster) deliverRound(deletion *Deletion) Step {
	return c.deliverRoundTo(deletion, func(server *testServer) bool { return !server.isIsolated })
}

func (c *testCluster) deliverRoundTo(deletion *Deletion, isReachable func(*testServer) bool) Step {
	step := deletion.TakeNextStep(c.now)
	if step.Round == nil {
		return step
	}
	request := &protocol.TombstoneRequest{Route: buildRoute(step.Round.Placement)}
	for _, server := range c.servers {
		if isReachable(server) && step.Round.Placement.HasMember(server.id) {
			server.persistUpdate(testVolume, request.Route, []tombstone.Tombstone{tombstone.New(photoid.ID{Volume: testVolume}, 0)})
			deletion.HandleReply(step.Round, server.id, server.ConfirmTombstone(request))
		}
	}
	return step
}

func (c *testCluster) finishDeletion(deletion *Deletion) (Outcome, time.Duration) {
	for startTime := c.now; ; {
		step := c.deliverRound(deletion)
		if step.Outcome != InProgress {
			return step.Outcome, c.now - startTime
		}
		if step.Round == nil {
			c.advanceTime(timeStep)
		}
	}
}
