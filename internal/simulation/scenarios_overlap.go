package simulation

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// withholdNextEpoch buffers the orders with the next epoch that the leader issues. staleMember stays
// unfenced, so it accepts them at any later time, and its polls spread the epoch to the fenced members.
func (s *simulation) withholdNextEpoch() (orders *partition) {
	orders = s.bufferMessages(masterAddresses, 0, orderTraffic)
	defer s.endPartitions(s.dropMessages(masterAddresses, staleMember, orderTraffic))
	s.onBranch = func(branch string, _ *host) {
		if branch == "epoch committed" && s.masters.getPlacement().Epoch.Incarnation == s.masters.getState().incarnation {
			s.onBranch, orders.receivers = nil, allAddresses
		}
	}
	s.waitUntil(func() bool { return s.onBranch == nil })
	s.driver.sleep(settleDuration)
	s.onBranch, orders.receivers = nil, 0
	return orders
}

// releaseEpoch delivers the orders of withholdNextEpoch, and makes staleMember poll.
func (s *simulation) releaseEpoch(orders *partition) {
	s.endPartitions(orders)
	s.driver.sleep(settleDuration)
	s.pollAllPeers(s.listHosts(staleMember)[0])
}

// runSupersededFreeze lets a recovery adopt a freeze, while a writable epoch of a higher incarnation is in flight.
func runSupersededFreeze(s *simulation) {
	oldState := s.masters.getState()
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationSeal})
	freeze := s.withholdNextEpoch()

	s.restoreMasterState(oldState)
	s.replaceLeader(0, 0)
	s.startMove(3, targetAddress)
	writableEpoch := s.withholdNextEpoch()

	s.restoreMasterState(oldState)
	s.replaceLeader(3*settleDuration, 0)
	s.releaseEpoch(freeze)
	s.withholdNextEpoch().receivers = allAddresses

	s.releaseEpoch(writableEpoch)
	s.startUpload()
	s.driver.sleep(settleDuration)
}

// runDropByOlderMasters lets the older of two master groups drop every shard of the other's new generation.
func runDropByOlderMasters(s *simulation) { s.interruptCompaction(serverAddresses) }

// runEpochDuringEncode lets it drop 4 shards, so that the other members still report a full sync quorum.
func runEpochDuringEncode(s *simulation) { s.interruptCompaction(minority) }

// interruptCompaction pauses restored masters between an encode and its commit. The original masters run
// meanwhile, and drop the uncommitted generation from group, whose next heartbeats are lost.
func (s *simulation) interruptCompaction(group addressSet) {
	const pauseDuration = protocol.HeartbeatInterval * 3 / 2 // The poll of the job must not time out.
	s.sealVolume()
	s.deleteAndWait(1)
	s.driver.sleep(time.Second)
	original := s.masters
	original.log = slices.Clone(original.log)

	s.restoreMasterState(original.getState())
	s.replaceLeader(0, 0)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationCompact})
	jobResult := s.bufferMessages(0, masterAddresses, orderTraffic)
	s.waitForBranch("shard installed", s.hosts[clustermap.ShardCount-1], func() { jobResult.senders = serverAddresses })
	s.driver.sleep(5 * settleDuration)
	restored := s.masters
	restored.leader.pauseProcess(pauseDuration, false)
	restored.leader.lostAddresses, jobResult.senders = serverAddresses, 0
	// For some seeds, the leader gets the result before any newer report.
	s.driver.schedule(drawElement(s, 0, pauseDuration+protocol.HeartbeatInterval), func() { s.endPartitions(jobResult) })

	s.masters = original
	s.electLeader(0)
	s.dropMessages(masterAddresses, serverAddresses&^group, dropTraffic)
	s.driver.sleep(pauseDuration - settleDuration)
	s.masters.leader.isStopped = true

	s.masters, restored.leader.lostAddresses = restored, 0
	s.dropMessages(group, masterAddresses, heartbeatTraffic)
	s.driver.sleep(2 * protocol.HeartbeatInterval)
}

// runSiblingMoves lets two groups of masters add move targets to different slots. If both epochs had one parent, the
// quorum of a delete under the first would share only 4 servers with one of the second. Those return to old disks.
func runSiblingMoves(s *simulation) {
	const firstTarget, secondTarget = targetAddress, targetAddress + 1
	oldState := s.masters.getState()
	s.dropMessages(masterAddresses, allAddresses&^(1<<firstTarget), orderTraffic)
	s.isolateAddresses(1<<firstTarget, syncTraffic)
	s.startMove(3, firstTarget)
	s.waitUntil(func() bool { return s.hosts[firstTarget].disk.journal.Placement != nil })
	s.restoreMasterState(oldState)
	s.replaceLeader(0, 0)
	s.healNetwork()
	s.isolateAddresses(1<<firstTarget, allTraffic)
	s.startMove(4, secondTarget)
	s.waitForCommit(func(p *clustermap.Placement) bool { return p.MoveTarget == s.hosts[secondTarget].id }, func() {
		s.healNetwork()
		s.dropMessages(masterAddresses, allAddresses, allTraffic)
	})
	s.readRepeatedly()

	restoreDisks, oldDisks := s.snapshotDisks(), selectAddresses(6, 9)
	withoutTombstone := minority | 1<<3 | 1<<secondTarget
	s.isolateAddresses(withoutTombstone, syncTraffic|deleteTraffic)
	s.deleteAndWait(1)
	s.healNetwork()
	s.isolateAddresses(withoutTombstone|oldDisks|masterAddresses, allTraffic)
	restoreDisks(oldDisks)
	s.driver.sleep(recoveryDelay)
	s.readRepeatedly()
}

// runDropsBeforeACompactedEpoch lets the first drop orders of a compaction reach 4 members before its epoch does, and
// the others after it. The leader gets no further report of the 4.
func runDropsBeforeACompactedEpoch(s *simulation) {
	s.sealVolume()
	s.deleteAndWait(1)
	s.driver.sleep(time.Second)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationCompact})
	var delayed []*partition
	s.waitForBranch("drop planned", nil, func() {
		s.dropMessages(minority, masterAddresses, heartbeatTraffic)
		delayed = append(delayed, s.bufferMessages(allAddresses, minority, allTraffic&^dropTraffic), s.bufferMessages(masterAddresses, ^minority, dropTraffic))
	})
	s.driver.sleep(5 * settleDuration)
	s.endPartitions(delayed...)
	s.driver.sleep(taskDuration)
}
