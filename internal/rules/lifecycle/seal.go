package lifecycle

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// maxReplicaDelay caps the grace period of a replica, because a log has less redundancy than shards.
	maxReplicaDelay = 30 * time.Second
	// catchUpTimeout is how long a volume counts toward the pool while one of its logs has not caught up.
	catchUpTimeout = 10 * time.Second
	// logCreationTimeout leaves an upload, which retries for 8 s, time to find a further volume.
	logCreationTimeout = 2 * time.Second
	// maxGenerationIncrement bounds the random step between the ascending generations of a volume.
	maxGenerationIncrement = 1 << 44
)

func (p *pass) canAcceptUploads() bool {
	if p.placement.State != clustermap.Writable || p.placement.Origin != 0 || p.hasLaggingLog(catchUpTimeout) ||
		p.liveSlotCount < clustermap.QuorumSize || p.hasIntent(protocol.OperationSeal) {
		return false
	}
	return !slices.ContainsFunc(p.placement.Replicas, func(server clustermap.ServerID) bool {
		log := p.getReport(server).Replica
		return !p.GetServer(server).IsLive || log != nil && log.NeedsSeal
	})
}

// listUnpreparedServers returns Decision.UnpreparedServers.
func (p *pass) listUnpreparedServers() []clustermap.ServerID {
	lacksLog := func(server clustermap.ServerID) bool {
		return p.placement.HasReplica(server) && p.GetServer(server).IsLive && p.getReport(server).Replica == nil
	}
	if !p.placement.IsInitial() || p.placement.Origin != 0 || !p.hasLaggingLog(logCreationTimeout) || !slices.ContainsFunc(p.placement.Replicas, lacksLog) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.placement.Members[:]), func(server clustermap.ServerID) bool {
		return !lacksLog(server) && (!p.GetServer(server).IsLive || p.getReport(server).Epoch == p.placement.Epoch)
	})
}

// hasLaggingLog reports whether, for duration, a live replica has had no log, one that has not caught up, or a cut link
// to another replica. Such a replica fails uploads. Without a quorum no log can catch up, so that time does not count.
func (p *pass) hasLaggingLog(duration time.Duration) bool {
	isLagging := p.liveSlotCount >= clustermap.QuorumSize && slices.ContainsFunc(p.placement.Replicas, func(server clustermap.ServerID) bool {
		log, state := p.getReport(server).Replica, p.GetServer(server)
		return state.IsLive && (log == nil || !log.IsCaughtUp || slices.ContainsFunc(state.CutPeers, p.placement.HasReplica))
	})
	return p.hasLasted(isLagging, &p.laggingLogTime, duration)
}

// sealVolume freezes a writable volume that needs it, and encodes a frozen one.
func (p *pass) sealVolume() bool {
	if p.needsFirstImport() {
		return p.importVolume()
	}
	if p.placement.State != clustermap.Writable {
		return !p.isSealed() && p.encodeFrozenLogs()
	}
	reason := p.findSealReason()
	if reason == "" {
		return false
	}
	p.decision.AcceptsUploads = false
	if next := p.issueEpoch(); next != nil {
		next.State, p.laggingLogTime = clustermap.Sealing, time.Time{}
		p.describeChange("seal", "stopped uploads", reason)
	}
	return true
}

func (p *pass) findSealReason() string {
	for _, intent := range p.record.Intents {
		if intent.Kind == protocol.OperationSeal {
			return describeIntent(intent)
		}
		if intent.isPendingMove() && p.placement.HasReplica(p.placement.Members[intent.Slot]) {
			return describeIntent(intent) + " moves a replica"
		}
	}
	for _, server := range p.placement.Replicas {
		log := p.getReport(server).Replica
		if log != nil && log.NeedsSeal {
			return fmt.Sprintf("the log on server %s is full or takes no appends", server)
		}
		if p.isLost(server, min(p.RepairDelay, maxReplicaDelay)) {
			return fmt.Sprintf("replica server %s is down", server)
		}
	}
	for slot, server := range p.placement.Members {
		// Its drain has ended without this volume, so the operator may stop it at any time.
		if _, isMoving := p.findMoveIntent(slot); p.GetServer(server).IsDraining && !isMoving {
			return fmt.Sprintf("member %s is drained", server)
		}
	}
	if p.hasLaggingLog(maxReplicaDelay) {
		return "a replica has lost its log, cannot catch up, or cannot reach another"
	}
	if p.isGarbageExpired() {
		return expiredGarbageReason
	}
	return p.findMirrorSealReason()
}

func (p *pass) encodeFrozenLogs() bool {
	logs := p.listLogs()
	// A volume without uploads needs no log. The freeze takes a quorum of members that have caught up, one of which
	// would report the upload mark. The index is incomplete, and a log that returns is still compared with it.
	// Neither does a volume whose loss an operator has acknowledged.
	if len(logs) == 0 && (p.liveReplicaCount > 0 || !p.isEmpty() && p.record.getRequestedAcknowledgement() == 0) {
		p.waitFor("no replica is live: bring one back, or 'bellstore acknowledge' accepts the loss of its photos")
		return false
	}
	// An encode needs all of its sources. One caught-up log is enough, so a faulty one cannot block it.
	if len(logs) > 1 && p.failures.count >= len(logs) {
		// The longest comes first, because the log of a machine that was restored with its memory counts as caught up too.
		bySize := slices.SortedStableFunc(slices.Values(logs), func(a, b Holder) int {
			return cmp.Compare(p.getReport(b.Server).Replica.NeedleCount, p.getReport(a.Server).Replica.NeedleCount)
		})
		if only := bySize[p.failures.count%len(logs)]; p.getReport(only.Server).Replica.IsCaughtUp {
			logs = []Holder{only}
		}
	}
	if p.requireFreeze() {
		p.proposeEncode(logs, PriorityRedundancy, "the volume is frozen")
		p.addMirrorImport()
	}
	return true
}

// HasLostAllReplicas reports whether the seal of a frozen volume with a quorum waits for a replica, and none is live.
func HasLostAllReplicas(placement *clustermap.Placement, reports []Report, getServer func(clustermap.ServerID) ServerState) bool {
	view := newInventory(placement, reports, getServer)
	return placement.State == clustermap.Sealing && view.liveSlotCount >= clustermap.QuorumSize && view.liveReplicaCount == 0 && len(view.listLogs()) == 0
}

// requireFreeze reports whether no upload can be acknowledged any more: every replica has persisted
// the freeze, or a primary of release f728bdf has had to sync since.
func (p *pass) requireFreeze() bool {
	if !p.requireOwnEpoch() {
		return false
	}
	isUnconfirmed := slices.ContainsFunc(p.placement.Replicas, func(server clustermap.ServerID) bool {
		return p.getReport(server).Epoch != p.placement.Epoch
	})
	if !p.hasLasted(true, &p.freezeTime, p.LeaseDuration) && isUnconfirmed {
		p.waitFor("a replica has not confirmed the freeze")
		return false
	}
	return true
}

func (p *pass) listEncodeTargets() (targets []Holder) {
	for slot, server := range p.placement.Members {
		if p.canStoreShard(server) {
			targets = append(targets, Holder{server, slot})
		}
	}
	return targets
}

func (p *pass) hasEnoughTargets(logs []Holder) bool {
	return len(p.listEncodeTargets()) >= p.getRequiredShardCount(logs)
}

// proposeEncode proposes a new generation on every member that can store a shard. It first replaces
// members if too few can, or if the encode keeps failing.
func (p *pass) proposeEncode(logs []Holder, priority Priority, reason string) {
	targets, requiredCount := p.listEncodeTargets(), p.getRequiredShardCount(logs)
	if len(targets) < requiredCount {
		p.waitFor("%d members are live with space for a shard, expected %d", len(targets), requiredCount)
		p.wakeAt(p.Now.Add(targetRetryInterval))
		p.lacksTargets = !p.replaceUnusableMember(requiredCount, priority)
		return
	}
	keepsFailing := p.failures.kind == protocol.JobEncode && p.failures.count >= maxInPlaceFailureCount
	if keepsFailing && p.hasReached(p.failures.retryTime) && p.replaceUnusableMember(requiredCount, priority) {
		return
	}
	if !p.requireOwnEpoch() {
		return
	}
	optionalCount := 0
	if p.failures.count > 0 {
		// A member may send heartbeats although the executor cannot reach it, or its writes fail.
		optionalCount = len(targets) - requiredCount
	}
	p.proposeJob(Job{
		Kind: protocol.JobEncode, Executor: p.chooseEncoder(logs, targets), Sources: logs, Targets: targets, ShardHolders: p.listShardHolders(),
		Generation: p.placement.Generation + clustermap.Generation(p.Random.Uint64N(maxGenerationIncrement)+1), Priority: priority, Reason: reason,
		DiscardsOmitted: p.isDiscardingOmitted(), SkippableTargetCount: optionalCount, logVersions: p.listLogVersions(logs),
		UncommittedGenerations: p.listUncommittedGenerations(),
	})
}

// getRequiredShardCount returns the number of shards that a new generation needs. It replaces the old
// one, so it may be degraded only while the listed replicas, or the source of a first import, still hold every photo.
// One that adds photos of the peer site must not wait for a member, and needs only as many as the old one has.
func (p *pass) getRequiredShardCount(logs []Holder) int {
	if p.isSealed() && p.getPeerCopy().ExtendedGeneration == p.placement.Generation {
		return max(p.decision.Status.ShardCount, clustermap.DataShardCount)
	}
	if (len(logs) == 0 || p.placement.Origin != 0) && p.isSealed() || len(p.placement.Replicas) == 0 && !p.placement.IsAwaitingImport() {
		return clustermap.ShardCount
	}
	return clustermap.DataShardCount
}

// chooseEncoder first tries a compaction on a member with the most deleted bytes. Journals can hold different
// sizes for one needle, and after an encode by another member the difference would still count as garbage.
func (p *pass) chooseEncoder(logs, targets []Holder) clustermap.ServerID {
	if len(logs) == 0 && p.failures.count == 0 {
		var maxDeletedBytes int64
		for _, target := range targets {
			maxDeletedBytes = max(maxDeletedBytes, p.getReport(target.Server).DeletedBytes)
		}
		targets = slices.DeleteFunc(slices.Clone(targets), func(target Holder) bool { return p.getReport(target.Server).DeletedBytes < maxDeletedBytes })
	}
	return p.chooseExecutor(logs, targets)
}

// chooseExecutor returns one of candidates: one with a log if possible, and another after each failure.
func (p *pass) chooseExecutor(logs, candidates []Holder) clustermap.ServerID {
	local := slices.DeleteFunc(slices.Clone(logs), func(log Holder) bool { return !containsServer(candidates, log.Server) })
	// The executor must reach every log, which no replica does if the links of one to the others are down.
	if len(local) > 0 && (len(logs) == 1 || p.failures.count < len(local)) {
		// Only the primary has the log in its page cache.
		primaryIndex := slices.IndexFunc(local, func(log Holder) bool { return slices.Index(p.placement.Replicas, log.Server) == 0 })
		return local[(max(primaryIndex, 0)+p.failures.count)%len(local)].Server
	}
	return candidates[(int(p.record.Volume)+p.failures.count)%len(candidates)].Server
}

func containsServer(holders []Holder, server clustermap.ServerID) bool {
	return slices.ContainsFunc(holders, func(holder Holder) bool { return holder.Server == server })
}

// commitGeneration makes the result of an encode job the current generation.
func (p *pass) commitGeneration() bool {
	job := p.encodeJob
	if job == nil {
		return false
	}
	shardCount := p.countFencedShards(job.Generation, job.Placement.Epoch)
	if job.Placement.Epoch != p.placement.Epoch || shardCount < p.getRequiredShardCount(job.Sources) {
		p.encodeJob = nil
		p.failures.recordDiscard(job.Kind, fmt.Sprintf("generation %s was discarded with %d reported shards", job.Generation, shardCount), p.Now)
		return false
	}
	next := p.issueEpoch()
	if next == nil {
		return true
	}
	next.State, next.Generation, next.SizeLimit, next.PermitDuration = clustermap.Sealed, job.Generation, 0, 0
	record := p.changeRecord()
	record.GarbageTime = time.Time{}
	for index, intent := range record.Intents {
		if intent.Kind == protocol.OperationCompact && slices.Contains(job.intents, intent) {
			record.Intents[index].IsCommitted = true
		}
	}
	kind := protocol.OperationSeal
	if job.IsFromPeer {
		kind = "mirror"
	} else if job.Imports {
		kind = protocol.OperationRestore
	} else if job.isRecovery {
		kind = protocol.OperationSalvage
	} else if len(job.Sources) == 0 && p.isSealed() {
		kind = protocol.OperationCompact
	}
	p.describeChange(string(kind), fmt.Sprintf("encoded generation %s on %d members", job.Generation, shardCount), job.Reason)
	p.commitRecovery(job)
	p.encodeJob, p.prepared, p.failures = nil, nil, failureHistory{}
	for _, target := range job.Targets {
		// The repair prefers another server to one that the job has skipped.
		if job.SkippableTargetCount > 0 && p.findIntactShard(target, job.Generation) == nil {
			p.failures.excludeServer(target.Server)
		}
	}
	if job.DiscardsOmitted {
		p.damage.encodedIntents = job.intents
	}
	p.logs = logProgress{generation: job.Generation, encoded: job.logVersions}
	return true
}
