package simulation

import (
	"math/bits"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// generationView describes the intact shards of one manifest.
type generationView struct {
	manifest
	// shards has bit i set if shard i is intact.
	shards uint16
	// isDamageConfirmed is set if a source is corrupt and every source has replied.
	isDamageConfirmed bool
}

func (v generationView) countShards() int { return bits.OnesCount16(v.shards) }

func (v generationView) isDecodable() bool { return v.countShards() >= clustermap.DataShardCount }

// listReadablePhotos puts the photo with key k in data shard k modulo 10.
func (v generationView) listReadablePhotos() (photos photoSet) {
	for key := range v.photos.listKeys() {
		if v.isDecodable() || v.shards&(1<<(key%clustermap.DataShardCount)) != 0 {
			photos |= newPhotoSet(key)
		}
	}
	return photos
}

// readShards verifies the files that match, and returns the intact ones.
func (s *server) readShards(matches func(shardFile) bool) (intact []shardFile) {
	for _, file := range s.disk.shards {
		if !matches(file) {
			continue
		}
		s.isShardIntact[file.installID] = !file.isCorrupt
		s.markReportChanged()
		if !file.isCorrupt {
			intact = append(intact, file)
		}
	}
	return intact
}

// openGeneration reads generation from holders and from the members.
func (e *execution) openGeneration(generation clustermap.Generation, holders []protocol.ShardHolder) (view generationView) {
	holders = slices.Clone(holders)
	for slot, id := range e.placement.Holders() {
		if member := (protocol.ShardHolder{Server: clustermap.Server{ID: id}, ShardIndex: slot}); !slices.Contains(holders, member) {
			holders = append(holders, member)
		}
	}
	responses, err := callServers(e.process, listServerIDs(holders), shardMethod, func(source *server) ([]shardFile, error) {
		isRequested := func(file shardFile) bool {
			holder := protocol.ShardHolder{Server: clustermap.Server{ID: source.id}, ShardIndex: file.shardIndex}
			return file.generation == generation && slices.Contains(holders, holder)
		}
		// A source detects damage, but serving blocks does not verify the whole file.
		source.readShards(func(file shardFile) bool { return isRequested(file) && file.isCorrupt })
		return slices.DeleteFunc(slices.Clone(source.disk.shards), func(file shardFile) bool { return !isRequested(file) }), nil
	})
	for _, file := range slices.Concat(responses...) {
		if file.isCorrupt {
			view.isDamageConfirmed = err == nil
		} else if view.shards == 0 || file.manifest == view.manifest {
			view.manifest, view.shards = file.manifest, view.shards|1<<file.shardIndex
		}
	}
	return view
}

func (e *execution) installShards(installed manifest) error {
	targets := listServerIDs(e.job.Targets)
	_, err := callServers(e.process, targets, shardMethod, func(target *server) (struct{}, error) {
		return struct{}{}, target.beginTransfer(installed)
	})
	if err != nil {
		return err
	}
	e.sleep(e.drawDuration(minTransferDuration, maxTransferDuration))
	_, err = callServers(e.process, targets, shardMethod, func(target *server) (struct{}, error) {
		return struct{}{}, target.commitTransfer(installed, e.job.Targets[slices.Index(targets, target.id)].ShardIndex)
	})
	return err
}

func (s *server) beginTransfer(received manifest) error {
	isConflicting := func(other manifest) bool { return other.generation == received.generation && other != received }
	if slices.ContainsFunc(s.transfers, isConflicting) || slices.ContainsFunc(s.disk.shards, func(file shardFile) bool { return isConflicting(file.manifest) }) {
		return errConflictingManifest
	}
	s.transfers = append(s.transfers, received)
	return nil
}

func (s *server) commitTransfer(received manifest, shardIndex int) error {
	index := slices.Index(s.transfers, received)
	if index < 0 {
		return errUnknownTransfer
	}
	s.transfers = slices.Delete(s.transfers, index, index+1)
	s.writeShard(received, shardIndex)
	return nil
}

func (s *server) writeShard(written manifest, shardIndex int) {
	s.installFile(shardFile{manifest: written, shardIndex: shardIndex, installID: drawID[clustermap.InstallID](s.simulation)})
}

func (s *server) installFile(file shardFile) {
	s.disk.shards = append(slices.Clip(s.disk.shards), file)
	s.isShardIntact[file.installID] = true
	s.syncDisk()
	s.markReportChanged()
	s.logEvent("%s: has shard %v", s.host, file.getName())
	s.markBranch("shard installed", s.host)
}
