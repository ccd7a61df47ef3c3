package faults

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/client"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// Offsets in the shard files of a filled volume. A negative one counts from the end.
const (
	headerOffset = 20
	// dataOffset is in the second needle of a data shard, which is not deleted.
	dataOffset = photoSize * 3 / 2
	// indexOffset is in the only index page, which precedes less than 1 KiB of block checksums.
	indexOffset    = -shard.BlockSize
	checksumOffset = -1
)

func TestCorruptionIsServedAroundAndRepaired(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	regions := []struct {
		*volume
		subdirectory datadir.Subdirectory
		firstSlot    int
		offset       int64
	}{
		{c.fillVolume(), datadir.Shards, 0, headerOffset},
		{c.fillVolume(), datadir.Shards, 0, dataOffset},
		{c.fillVolume(), datadir.Shards, clustermap.DataShardCount - 1, dataOffset},
		{c.fillVolume(), datadir.Shards, clustermap.DataShardCount, dataOffset},
		{c.fillVolume(), datadir.Shards, 0, indexOffset},
		{c.fillVolume(), datadir.Shards, 0, checksumOffset},
		{c.fillVolume(), datadir.Journals, 0, checksumOffset},
	}
	var deletedPhotos []*harness.Photo
	for _, region := range regions {
		region.runOperation("seal")
		deletedPhotos = append(deletedPhotos, region.photos[:deletedCount]...)
	}
	c.DeletePhotos(deletedPhotos...)
	for count := 1; count <= clustermap.ParityShardCount; count++ {
		for _, region := range regions {
			for _, member := range region.listMembers()[region.firstSlot:][:count] {
				region.corruptFile(member, region.subdirectory, region.offset)
			}
		}
		require.Error(t, c.checkRedundancy())
		// A running server has headers and journals in memory, but a restarted one reads the damage.
		if count%2 == 0 {
			c.RestartNodes(c.Servers()...)
		}
		c.verifyReads()
		require.Contains(t, c.RunCommand("scrub", "--all", "--wait", "--json"), "corrupt_file_count")
		c.WaitUntil(c.checkRedundancy)
	}
	require.NotContains(t, c.RunCommand("scrub", "--all", "--wait", "--json"), "corrupt_file_count")
	c.verifyRecovery()
}

func TestReadFindsCorruptionAndStartsItsRepair(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{}).createSealedVolume()
	for _, member := range v.listMembers()[:clustermap.ParityShardCount] {
		v.corruptFile(member, datadir.Shards, dataOffset)
	}
	writable := v.fillVolume()
	replicas := writable.listReplicas()[:2]
	for index := range photoCount / 2 {
		for _, replica := range replicas {
			writable.corruptFile(replica, datadir.Replicas, int64(dataOffset+index*photoSize))
		}
	}
	require.Error(t, v.checkRedundancy())
	v.verifyReads()
	v.waitForCondition("reads have healed needles in the logs", func() bool { return v.SumCounter("bellstore_replica_healed_needles_total", replicas...) > 0 })
	v.verifyRecovery()
}

func TestBackgroundScrubRepairsUnreadFiles(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{MasterArguments: []string{"--scrub-interval=3s"}}).createSealedVolume()
	members := v.listMembers()
	journalPath := v.listFiles(members[0], datadir.Journals)[0]
	// The open file keeps its inode number from being reused.
	journal, err := os.Open(journalPath)
	require.NoError(t, err)
	defer journal.Close()
	original, err := journal.Stat()
	require.NoError(t, err)

	v.corruptFile(members[0], datadir.Journals, checksumOffset)
	v.corruptFile(members[paritySlot], datadir.Shards, dataOffset)
	v.corruptFile(members[paritySlot-1], datadir.Shards, indexOffset)
	v.waitForCondition("the journal is rewritten", func() bool {
		current, err := os.Stat(journalPath)
		return err == nil && !os.SameFile(original, current)
	})
	v.verifyRecovery()
}

func TestFiveCorruptShardsGiveAnExplicitError(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{}).createSealedVolume()
	members := v.listMembers()[:clustermap.ParityShardCount+1]
	var damagedPhotos []*harness.Photo
	for slot, member := range members {
		// Errors at one offset would cancel in some decodes.
		v.corruptFile(member, datadir.Shards, dataOffset+int64(slot))
		damagedPhotos = append(damagedPhotos, v.listLivePhotos(slot)[0])
	}
	var reads errgroup.Group
	for _, photo := range v.photos {
		checkResult := func(err error) error {
			if !slices.Contains(damagedPhotos, photo) {
				return err
			}
			assert.ErrorIs(t, err, client.ErrUnavailable, "the photo has 9 intact shards")
			return nil
		}
		reads.Go(func() error { return checkResult(v.CheckClientRead(v.Client, photo)) })
		reads.Go(func() error { return checkResult(v.CheckHTTPRead(members[0], photo)) })
	}
	require.NoError(t, reads.Wait())

	// A second inversion restores the byte, so no corrupt file may have been dropped.
	v.corruptFile(members[0], datadir.Shards, dataOffset)
	v.verifyRecovery()
}
