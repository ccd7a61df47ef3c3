package scheduler

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/master/placement"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

const (
	// A round plans moves from the state that the last round left, which replaces the moves that failed.
	maxRoundCount       = 1000
	maxFailedRoundCount = 3
	// movesPerServerAndRound bounds the time that planning a round holds the scheduler's mutex.
	movesPerServerAndRound = 2
	// disksPerAutomaticMove keeps an automatic rebalance to a small share of the disks at a time.
	disksPerAutomaticMove = 8
	// rebalanceInterval is the time between checks of the balance. Automatic moves also wait that long: those for the load
	// after a change of any server, and those for the rack tolerance only after a change of the racks.
	rebalanceInterval = 30 * time.Second
	// operatorHoldDuration keeps automatic rebalancing from undoing an operator's move or drill.
	operatorHoldDuration = time.Hour
)

func (s *Scheduler) prepareDrain(operation *masterstate.Operation, request *protocol.Operation) error {
	s.registerAbsentServer(request.Server)
	drained, err := s.findServer(request.Server)
	if err != nil {
		return err
	}
	if err := s.checkUnambiguous(request.Server, drained); err != nil {
		return err
	}
	remainingCount := 0
	for _, server := range s.registry.ListServers() {
		if server != drained && server.IsLive && !server.IsDraining {
			remainingCount++
		}
	}
	if remainingCount < clustermap.ShardCount {
		return errcode.InvalidArgument.Errorf("draining server %s leaves %d live servers, and a volume needs %d", drained.Entry.ID, remainingCount, clustermap.ShardCount)
	}
	if err := s.checkDrainSpace(drained); err != nil {
		return err
	}
	operation.Server = drained.Entry.ID
	s.registry.SetDraining(operation.Server, true)
	return nil
}

// checkDrainSpace counts the running drains too. The shards of a server that is not live are rebuilt in any case.
func (s *Scheduler) checkDrainSpace(drained *registry.Server) error {
	if !drained.IsLive {
		return nil
	}
	var sources []clustermap.ServerID
	for _, server := range s.registry.ListServers() {
		if server == drained || server.IsDraining && s.state.GetLoad(server.Entry.ID).SlotCount > 0 {
			sources = append(sources, server.Entry.ID)
		}
	}
	policy, volumes := s.getPolicy(time.Now()), s.listVolumeUsage(&batch{})
	s.policy = nil
	policy.PlanSpace(volumes)
	if missingBytes := policy.MeasureDrainShortfall(volumes, sources); missingBytes > 0 {
		return errcode.OutOfSpace.Errorf("the other servers lack about %s for the shards of server %s and of the running drains: add servers or disks first",
			humanize.Bytes(uint64(missingBytes)), drained.Entry.ID)
	}
	return nil
}

// checkUnambiguous refuses an address that selected shares with another server, such as the one that it has replaced.
// That holds also once the other needs no drain, because the operator may still mean it.
func (s *Scheduler) checkUnambiguous(name string, selected *registry.Server) error {
	describeServer := func(server *registry.Server) string {
		if server.IsLive {
			return server.Entry.ID.String() + " (live)"
		}
		if !slices.ContainsFunc(s.listServerStatuses(s.listOperationProgress(time.Now())), func(listed protocol.ServerStatus) bool { return listed.ID == server.Entry.ID }) {
			return server.Entry.ID.String() + " (not live), which holds nothing and needs no drain"
		}
		return server.Entry.ID.String() + " (not live)"
	}
	candidates := []string{describeServer(selected)}
	for _, server := range s.registry.ListServers() {
		if server != selected && !server.IsRenewed && strings.EqualFold(server.Entry.Address, strings.TrimSpace(name)) {
			candidates = append(candidates, describeServer(server))
		}
	}
	if len(candidates) > 1 {
		return errcode.InvalidArgument.Errorf("address %s is ambiguous; give one of the server IDs %s", selected.Entry.Address, strings.Join(candidates, ", "))
	}
	return nil
}

func (s *Scheduler) prepareRebalance(operation *masterstate.Operation, request *protocol.Operation) error {
	if isValid := request.Fraction >= 0 && request.Fraction <= 1; !isValid {
		return errcode.InvalidArgument.Errorf("fraction is %v, expected 0 to 1", request.Fraction)
	}
	shardCount := len(s.listSealedPlacements(protocol.Unreadable)) * clustermap.ShardCount
	if request.Fraction > 0 && shardCount > 0 {
		if serverCount := len(s.registry.ListServers()); serverCount <= clustermap.ShardCount {
			return errcode.InvalidArgument.Errorf("the cluster has %d servers, and a move needs one besides the %d members of a volume", serverCount, clustermap.ShardCount)
		}
		operation.MoveCount = max(1, int(math.Round(request.Fraction*float64(shardCount))))
	}
	return nil
}

// listSealedPlacements returns the placements of the sealed volumes that are no worse than worstHealth.
func (s *Scheduler) listSealedPlacements(worstHealth protocol.Health) []*clustermap.Placement {
	var placements []*clustermap.Placement
	for _, entry := range s.volumes {
		if entry.status.State == clustermap.Sealed && getSeverity(entry.status.Health) <= getSeverity(worstHealth) {
			placements = append(placements, entry.placement)
		}
	}
	return placements
}

func hasRounds(operation *masterstate.Operation) bool {
	return operation.Kind == protocol.OperationDrain || operation.Kind == protocol.OperationRebalance
}

// startRound adds the next intents of a drain or a rebalance, if it needs any.
func (s *Scheduler) startRound(current *batch, operation *masterstate.Operation) {
	if !hasRounds(operation) {
		return
	}
	if operation.FailedCount > 0 {
		operation.FailedRoundCount++
	}
	if operation.FailedRoundCount >= maxFailedRoundCount {
		return
	}
	if operation.RoundCount++; operation.RoundCount > maxRoundCount {
		operation.Failure = fmt.Sprintf("moves are still needed after %d rounds", maxRoundCount)
		return
	}
	switch {
	case operation.Kind == protocol.OperationDrain:
		s.addDrainIntents(current, operation)
	case operation.MoveCount > 0:
		s.addRandomIntents(current, operation)
	default:
		s.addBalancingIntents(current, operation)
	}
	if operation.PendingCount > 0 {
		operation.FailedCount, operation.Failure = 0, ""
	}
}

func (s *Scheduler) addDrainIntents(current *batch, operation *masterstate.Operation) {
	for _, record := range s.state.ListRecords() {
		// A former member may still hold files. Its intent has nothing to commit, and waits for their drop.
		slot, isMember := record.Placement.FindSlot(operation.Server)
		server := s.registry.GetServer(operation.Server)
		isNeeded := slices.Contains(s.listIrreplaceableReplicas(record), operation.Server) || s.needsServerFiles(record, server)
		if isMember || isNeeded || server.ReportsVolume(record.Volume) &&
			!lifecycle.KeepsOnlyRetiredJournal(record.Placement, operation.Server, s.registry.GetReports(record.Volume), s.registry.GetServerState) {
			current.addIntent(operation, record.Volume, lifecycle.Intent{Slot: slot, Source: operation.Server, IsCommitted: !isMember})
		}
	}
}

func (s *Scheduler) listIrreplaceableReplicas(record *lifecycle.Record) []clustermap.ServerID {
	entry := s.volumes[record.Volume]
	if entry == nil {
		return nil
	}
	return lifecycle.ListIrreplaceableReplicas(record, &entry.status, s.registry.GetServerState)
}

func (s *Scheduler) needsAbsentShards(record *lifecycle.Record) bool {
	entry := s.volumes[record.Volume]
	return entry != nil && lifecycle.NeedsAbsentShards(record, &entry.status) || s.awaitsSalvage(record)
}

// needsServerFiles reports whether the volume may depend on a file of server that no drain can move.
func (s *Scheduler) needsServerFiles(record *lifecycle.Record, server *registry.Server) bool {
	return s.needsAbsentShards(record) && s.registry.GetServerState(server.Entry.ID).MayHoldAbsentShard(server.HasReportOf(record.Volume)) ||
		s.isNeededForSalvage(record, server.Entry.ID)
}

// addRandomIntents moves distinct random shards. The planner chooses each target when the move starts.
func (s *Scheduler) addRandomIntents(current *batch, operation *masterstate.Operation) {
	remainingCount := operation.MoveCount - operation.DoneCount
	if remainingCount == 0 {
		return
	}
	placements := s.listSealedPlacements(protocol.Degraded)
	if len(placements) == 0 {
		operation.Failure = "no sealed volume is readable"
	}
	shards := s.random.Perm(len(placements) * clustermap.ShardCount)
	for _, shard := range shards[:min(remainingCount, len(shards))] {
		placement, slot := placements[shard/clustermap.ShardCount], shard%clustermap.ShardCount
		current.addIntent(operation, placement.Volume, lifecycle.Intent{Slot: slot, Source: placement.Members[slot]})
	}
}

// addBalancingIntents restores the tolerance of a rack's loss first. The load is evened out with sealed volumes only.
func (s *Scheduler) addBalancingIntents(current *batch, operation *masterstate.Operation) {
	s.policy = nil
	maxMoveCount := s.pool.liveServerCount * movesPerServerAndRound
	if operation.IsAutomatic {
		maxMoveCount = min(maxMoveCount, s.registry.CountLiveDisks()/disksPerAutomaticMove)
	}
	var spreadObstacle string
	if !operation.IsAutomatic || !s.hasRecentMove(current.now) && current.now.Sub(s.registry.RackChangeTime) >= rebalanceInterval {
		spreadObstacle = s.addSpreadIntents(current, operation, maxMoveCount)
	}
	if operation.PendingCount == 0 && (!operation.IsAutomatic || !s.isBalancingOnHold(current.now)) {
		s.addMoveIntents(current, operation, s.getPolicy(current.now).PlanRebalance(s.listSealedPlacements(protocol.Incomplete), maxMoveCount))
	}
	if operation.PendingCount == 0 && !operation.IsAutomatic {
		operation.Failure = cmp.Or(operation.Failure, spreadObstacle)
	}
}

func (s *Scheduler) addMoveIntents(current *batch, operation *masterstate.Operation, moves []placement.Move) {
	for _, move := range moves {
		source := s.volumes[move.Volume].placement.Members[move.Slot]
		current.addIntent(operation, move.Volume, lifecycle.Intent{Slot: move.Slot, Source: source, Target: move.Target})
	}
}

func isWithinOperatorHold(operation *masterstate.Operation, now time.Time) bool {
	return operation.EndTime.IsZero() || now.Sub(operation.EndTime).Abs() < operatorHoldDuration
}

// isBalancingOnHold reports whether automatic moves for the load must wait for the servers or for another operation.
func (s *Scheduler) isBalancingOnHold(now time.Time) bool {
	return now.Sub(s.serverChangeTime) < rebalanceInterval || len(s.state.ListOperations(func(operation *masterstate.Operation) bool {
		if operation.IsAutomatic {
			return operation.Kind != protocol.OperationRebalance && operation.EndTime.IsZero()
		}
		isDeliberateMove := operation.Kind == protocol.OperationMove || operation.MoveCount > 0
		return operation.EndTime.IsZero() || isDeliberateMove && isWithinOperatorHold(operation, now)
	})) > 0
}

func (s *Scheduler) startAutomaticRebalance(current *batch) {
	holdEndTime := s.serverChangeTime.Add(rebalanceInterval)
	hasHoldJustEnded := s.balanceCheckTime.Before(holdEndTime) && !current.now.Before(holdEndTime)
	if current.now.Sub(s.balanceCheckTime) < rebalanceInterval && !hasHoldJustEnded {
		return
	}
	s.balanceCheckTime = current.now
	if s.isRebalanceRunning() || len(current.operations) > 0 {
		return
	}
	operation := &masterstate.Operation{ID: clustermap.NewRandomID[uint64](), Kind: protocol.OperationRebalance, IsAutomatic: true}
	if s.startRound(current, operation); operation.PendingCount > 0 {
		current.operations[operation.ID] = operation
		current.addEvent(string(operation.Kind), 0, "started a rebalance operation", "the slots are spread unevenly over servers or racks")
	}
}
