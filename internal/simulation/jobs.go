package simulation

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/replication"
)

// This file stands for packages shardjob and shardstore.

const (
	minTransferDuration = time.Millisecond
	maxTransferDuration = 500 * time.Millisecond
)

var (
	shardMethod = method{transferTraffic, time.Second}

	errTooFewShards        = errcode.Unavailable.Errorf("too few shards are readable")
	errConflictingManifest = errors.New("generation has another manifest")
	errUnknownTransfer     = errors.New("transfer has ended")
)

// execution is one run of a job.
type execution struct {
	*server
	job       *protocol.Job
	placement *clustermap.Placement
	status    protocol.JobStatus
	err       error
	done      signal
}

func (s *server) handleRunJob(job *protocol.Job, reply replyFunc[protocol.JobStatus]) {
	if err := s.applyOrder(&job.Order); err != nil {
		reply(protocol.JobStatus{}, err)
		return
	}
	running := s.jobs[job.ID]
	if running == nil {
		running = &execution{server: s, job: job, placement: job.Route.Placement}
		s.jobs[job.ID] = running
		s.startTask(running.runJob)
	}
	s.startTask(func() {
		if !running.status.IsDone {
			s.waitForSignal(&running.done, protocol.JobPollTimeout)
		}
		reply(running.status, running.err)
	})
}

func (e *execution) runJob() {
	e.markBranch("job started", e.host)
	switch e.job.Kind {
	case protocol.JobEncode:
		e.err = e.encodeVolume()
	case protocol.JobCopy:
		e.err = e.copyShard()
	case protocol.JobRebuild:
		e.err = e.restoreShards()
	case protocol.JobCheckReplica:
		e.err = e.checkReplicas()
	case protocol.JobCheckRetained:
		e.err = e.checkRetainedGenerations()
	case protocol.JobMergeJournals:
		e.err = e.mergeJournals()
	case protocol.JobScrub:
		e.status.CorruptFileCount = len(e.disk.shards) - len(e.readShards(func(shardFile) bool { return true }))
	}
	if e.err == nil {
		e.markBranch(string(e.job.Kind)+" job finished", e.host)
	} else {
		e.logEvent("%s: %s job failed: %v", e.host, e.job.Kind, e.err)
	}
	e.status.IsDone = true
	e.done.notifyAll()
}

func listServerIDs(holders []protocol.ShardHolder) (ids []clustermap.ServerID) {
	for _, holder := range holders {
		ids = append(ids, holder.Server.ID)
	}
	return ids
}

// catalog is the union of the placement's generation and the logs, less the tombstones.
type catalog struct {
	manifest
	current    generationView
	tombstones photoSet
}

func (e *execution) listLogs() ([]*protocol.ListNeedlesResponse, error) {
	if err := e.confirmBoots(e.placement); err != nil {
		return nil, err
	}
	listLog := func(source *server) (*protocol.ListNeedlesResponse, error) { return source.listLog(e.job.Route) }
	probes, err := callServers(e.process, listServerIDs(e.job.Sources), listingMethod, listLog)
	if err != nil {
		return nil, err
	}
	e.markBranch("logs probed", e.host)
	listings, err := callServers(e.process, listServerIDs(e.job.Sources), listingMethod, listLog)
	if err != nil {
		return nil, err
	}
	return listings, replication.CheckBootIDs(probes, listings)
}

func (e *execution) buildCatalog() (result catalog, err error) {
	listings, err := e.listLogs()
	if err != nil {
		return result, err
	}
	isComplete := false
	if e.placement.Generation != 0 {
		if result.current = e.openGeneration(e.placement.Generation, slices.Concat(e.job.ShardHolders, e.job.Targets)); result.current.shards != 0 {
			isComplete = !result.current.isIncomplete
		} else if !replication.HasCaughtUpLog(listings) {
			return result, errTooFewShards
		}
	}
	photos := result.current.photos
	for _, listing := range listings {
		photos |= collectPhotos(listing.Needles)
	}
	err = e.waitForFullSync()
	result.tombstones, isComplete = e.tombstones, isComplete || replication.IsUnionComplete(e.job, listings, e.HasUploadMark())
	result.manifest = manifest{e.job.Generation, photos &^ e.tombstones, e.journal.Log.DeletedBytes, !isComplete, nil}
	return result, err
}

func (e *execution) encodeVolume() error {
	needles, err := e.buildCatalog()
	if err != nil {
		return err
	}
	readable := e.fetchNeedles(listServerIDs(e.job.Sources)...) | needles.current.listReadablePhotos() | e.recoverOmittedPhotos(&needles)
	if lost := needles.photos &^ readable; lost != 0 {
		if !needles.current.isDamageConfirmed && e.job.MissingShards == 0 || lost&^needles.current.photos != 0 {
			return errMissingNeedle
		}
		needles.photos, needles.isIncomplete = needles.photos&^lost, true
		needles.retainedGenerations = new(append(needles.current.listRetainedGenerations(), e.placement.Generation))
		e.markBranch("undecodable photos omitted", e.host)
	}
	if needles.isIncomplete {
		e.markBranch("incomplete index encoded", e.host)
	}
	return e.installShards(needles.manifest)
}

func (e *execution) checkReplicas() error {
	needles, err := e.buildCatalog()
	if err != nil || needles.current.shards == 0 {
		return cmp.Or(err, errTooFewShards)
	}
	if e.status.MissingNeedleCount = int((needles.photos &^ needles.current.photos).countPhotos()); e.status.MissingNeedleCount > 0 {
		e.markBranch("log has unindexed needles", e.host)
	}
	return nil
}

func (e *execution) copyShard() error {
	local := e.readShards(func(file shardFile) bool {
		return file.generation == e.job.Generation && file.shardIndex == e.job.Targets[0].ShardIndex
	})
	if len(local) == 0 {
		return e.restoreShards()
	}
	e.disk.shards = slices.DeleteFunc(slices.Clone(e.disk.shards), func(file shardFile) bool { return file == local[0] })
	e.writeShard(local[0].manifest, local[0].shardIndex)
	e.markBranch("local shard adopted", e.host)
	return nil
}

func (e *execution) restoreShards() error {
	view := e.openGeneration(e.placement.Generation, slices.Concat(e.job.Sources, e.job.Targets))
	for _, target := range e.job.Targets {
		if view.shards&(1<<target.ShardIndex) == 0 && !view.isDecodable() {
			return errTooFewShards
		}
	}
	return e.installShards(view.manifest)
}
