package photocount

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// garbageResult says whether the tombstones with digest delete a needle of generation.
type garbageResult struct {
	generation clustermap.Generation
	digest     uint64
	hasGarbage bool
}

// fillGarbageFields covers a journal with exactly the deleted bytes that the encoder applied. That is no proof of
// equal tombstones: an unacknowledged one may be lost with the encoder, and a later one may have its size.
// The tombstone of an absent ID has no size, and a concurrent encode may have taken its needle from a late log.
func (c *Counter) fillGarbageFields(report *protocol.VolumeReport, journal tombstone.Summary) {
	volume := report.Volume
	var source needleSource
	if journal.Placement != nil {
		source, _ = findSource(journal.Placement, report)
	}
	mayHideGarbage := source.excludedBytes > 0 || source.generation != 0 && journal.AbsentCount > 0
	if !mayHideGarbage || source.excludedBytes != report.DeletedBytes {
		c.garbageResults.Delete(volume)
		return
	}
	stored, _ := c.garbageResults.Load(volume)
	switch result, _ := stored.(garbageResult); {
	case result.generation != source.generation || result.digest != journal.Digest:
		report.IsGarbageUnchecked = true
		c.pending.Store(taskKey{volume: volume, isGarbageCheck: true}, func() error { return c.checkGarbage(volume, source.generation) })
	case result.hasGarbage:
		report.GarbageGeneration = source.generation
	}
}

func (c *Counter) checkGarbage(volume clustermap.VolumeID, generation clustermap.Generation) error {
	needles, err := c.Shards.ListGenerationNeedles(volume, generation)
	if err != nil {
		return err
	}
	isGarbage, log, err := c.Members.SnapshotTombstones(volume)
	if err != nil {
		return err
	}
	c.garbageResults.Store(volume, garbageResult{generation, log.Digest, slices.ContainsFunc(needles, isGarbage)})
	return nil
}
