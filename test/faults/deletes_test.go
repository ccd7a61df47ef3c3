package faults

import (
	"errors"
	"iter"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestFormerMemberNeverAcknowledgesADelete(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{}).createSealedVolume()
	for slot, hasMaster := range []bool{true, false} {
		formerMember, photos := v.listMembers()[slot], v.listLivePhotos(slot)
		v.Apply(v.Kill, formerMember)
		restoreDisk := v.SnapshotDisk(formerMember)
		v.RestartNodes(formerMember)
		v.moveShard(slot, v.listNonMembers()[0])
		if !hasMaster {
			v.KillNodes(v.Masters()...)
		}
		require.ErrorIs(t, v.sendDelete(formerMember, photos[0]), errcode.Moved)
		v.DeletePhotos(photos[0])

		// On its old disk the server holds the shard and a placement that lists it.
		restoreDisk()
		v.RestartNodes(formerMember)
		require.ErrorIs(t, v.sendDelete(formerMember, photos[1]), errcode.Moved)
		v.DeletePhotos(photos[1])
		v.VerifyPhotos(formerMember)
	}
	v.RestartNodes(v.Masters()...)
	v.verifyRecovery()
}

func TestDeletesSurviveStoppedMembers(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{}).createSealedVolume()
	for _, member := range v.listMembers() {
		v.verifyReadsWithout(member)
	}
	v.verifyReconstruction()
	v.verifyRecovery()
}

func TestDeletesSurviveWipedMembers(t *testing.T) {
	cases := map[string]func(*volume) iter.Seq[[]*localcluster.Node]{
		"one at a time":  func(v *volume) iter.Seq[[]*localcluster.Node] { return slices.Chunk(v.listMembers(), 1) },
		"four at a time": func(v *volume) iter.Seq[[]*localcluster.Node] { return maps.Values(v.listRacks()) },
	}
	runCases(t, cases, func(t *testing.T, listGroups func(*volume) iter.Seq[[]*localcluster.Node]) {
		// The repair delay exceeds the timeout, so a wiped server must be repaired without it.
		v := startCluster(t, localcluster.Config{RepairDelay: time.Hour}).createSealedVolume()
		original := v.getPlacement()
		for group := range listGroups(v) {
			v.wipeServers(group...)
			v.verifyReads()
			v.WaitUntil(v.checkRedundancy)
		}
		require.False(t, slices.ContainsFunc(v.getPlacement().Members[:], original.HasMember), "no server that stored the deletes remains")
		v.verifyRecovery()
	})
}

func TestDeletesFollowAShardThatIsRepairedAndMovedBack(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{RepairDelay: shortRepairDelay}).createSealedVolume()
	photos := v.listLivePhotos(0)
	v.Apply(v.Kill, v.listMembers()[0])
	v.WaitUntil(v.checkRedundancy)
	replacement := v.listMembers()[0]
	for index, target := range []*localcluster.Node{v.listNonMembers()[0], replacement} {
		v.VerifyPhotos(replacement)
		v.moveShard(0, target)
		v.DeletePhotos(photos[index])
	}
	v.RestartNodes(replacement)
	v.VerifyPhotos(replacement)
	v.verifyRecovery()
}

// startDeletes deletes photos one after another, repeatedly, and reads each one after its delete.
func (c *cluster) startDeletes(photos []*harness.Photo) (stopDeletes func()) {
	return c.startLoad(10*requestInterval, func(index int) error {
		photo := photos[index%len(photos)]
		if err := c.TryDelete(photo); err != nil {
			return err
		}
		return c.CheckClientRead(c.Client, photo)
	})
}

func TestDeletesDuringASealThatLosesATarget(t *testing.T) {
	t.Parallel()
	c, proxies := startProxiedCluster(t, localcluster.Config{})
	v := c.selectEmptyVolume()
	v.uploadPhotos(3*photoCount, photoSize)
	replicas := v.listReplicas()
	target := excludeNodes(v.listMembers(), replicas...)[0]
	stopDeletes := c.startDeletes(v.photos[:2*photoCount])
	waitForSeal := proxies.startStalledCommand(c, v.buildCommand("seal"))
	require.NotEmpty(t, v.listPartialShards(target))
	c.Apply(c.Kill, target)
	proxies.resumeTransfers()
	waitForSeal()
	stopDeletes()

	c.RestartNodes(target)
	c.VerifyPhotos(target)
	c.verifyRecovery()
}

func TestTornJournalTailHidesNoLaterDelete(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{}).createSealedVolume()
	members := v.listMembers()
	var paths []string
	for _, member := range members {
		paths = append(paths, v.listFiles(member, datadir.Journals)...)
	}
	require.Len(t, paths, clustermap.ShardCount)
	// The tails are a partial record, a length that covers later records, and an unwritten sector.
	// All members get them, so none can recover a hidden record from another.
	for slot, tail := range []string{"T\x00\x10partial", "P\x03\xff", strings.Repeat("\x00", 512)} {
		v.KillNodes(members...)
		for _, path := range paths {
			contents, err := os.ReadFile(path)
			require.NoError(t, errors.Join(err, os.WriteFile(path, append(contents, tail...), 0o600)))
		}
		v.RestartNodes(members...)
		v.DeletePhotos(v.listLivePhotos(slot)...)
		v.KillNodes(members...)
		v.RestartNodes(members...)
		v.verifyReads()
	}
	v.verifyRecovery()
}
