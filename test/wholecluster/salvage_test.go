package wholecluster

import (
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func init() {
	scenarios["salvage-with-failed-directories"] = (*cluster).salvageWithFailedDirectories
	scenarios["salvage-with-an-io-error-in-a-log"] = (*cluster).salvageWithIOErrorInLog
	scenarios["drain-of-a-stopped-salvage-source"] = (*cluster).drainStoppedSalvageSource
}

func newSalvageRequest(volume clustermap.VolumeID) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationSalvage, Volumes: []clustermap.VolumeID{volume}}
}

// requireAllPhotos waits until volume is healthy, and requires each of photos to be readable and listed.
func (c *cluster) requireAllPhotos(volume clustermap.VolumeID, photos []*photo) {
	c.waitForVolume(volume, func(status protocol.VolumeStatus) bool {
		return status.State == clustermap.Sealed && status.Health == protocol.Healthy
	})
	require.NotEmpty(c.t, photos)
	listedCount := 0
	for listed, err := range c.reader.ListPhotos(c.ctx, volume) {
		require.NoError(c.t, err)
		if slices.ContainsFunc(photos, func(expected *photo) bool { return expected.id == listed.ID }) {
			listedCount++
		}
	}
	require.Len(c.t, photos, listedCount)
	for _, expected := range photos {
		_, err := c.reader.ReadHeader(c.ctx, expected.id)
		require.NoError(c.t, err)
	}
	c.readAllPhotos()
}

// collectUndeletedPhotos includes the photos that a retirement has released.
func (c *cluster) collectUndeletedPhotos(volume clustermap.VolumeID) (photos []*photo) {
	c.runLocked(func() {
		photos = slices.DeleteFunc(slices.Clone(c.photos), func(other *photo) bool { return other.id.Volume != volume || other.isDeleteInvoked })
	})
	return photos
}

// salvageReturnedLogs requires that the logs of a discarded volume stay, and that a salvage serves every photo of them again.
func (c *cluster) salvageReturnedLogs(writable roles) {
	time.Sleep(observationDuration)
	require.Contains(c.t, c.fetchVolumeStatus(writable.volume).WaitReason, "no operator has given up")
	request := newSalvageRequest(writable.volume)
	request.TrustsRestartedMembers = true
	require.NoError(c.t, c.runUntilEnd(request))
	c.requireAllPhotos(writable.volume, c.collectUndeletedPhotos(writable.volume))
}

func (c *cluster) salvageWithFailedDirectories(_, sealed roles) {
	holders := victimSelectors["five"](sealed)
	c.runLocked(func() { c.salvagedVolume = sealed.volume })
	c.failShardDirectories(sealed.volume, holders...)
	c.waitForVolume(sealed.volume, func(status protocol.VolumeStatus) bool { return status.Health == protocol.Unreadable })
	require.ErrorContains(c.t, c.runUntilEnd(newSalvageRequest(sealed.volume)), "the others are salvaged")
	time.Sleep(2 * time.Minute)
	c.repairDirectories(holders...)
	c.requireAllPhotos(sealed.volume, c.collectUndeletedPhotos(sealed.volume))
}

// salvageWithIOErrorInLog fails the reads of the only live log during the salvage. Its photos must return before the other replicas do.
func (c *cluster) salvageWithIOErrorInLog(writable, _ roles) {
	holder, lost := writable.members[0], writable.members[1:][:clustermap.ParityShardCount+1]
	var path string
	c.runLocked(func() { c.salvagedVolume, path = writable.volume, logKind.findFiles(holder, writable.volume)[0] })
	c.addServers(len(lost))
	c.stopNodes(kill, lost...)
	c.waitForMemberCount(writable.volume, clustermap.QuorumSize-1)
	c.failCalls(holder, memfs.Read, path, syscall.EIO)
	require.ErrorContains(c.t, c.runUntilEnd(newSalvageRequest(writable.volume)), "give 503")
	require.Contains(c.t, c.checkStop(holder), writable.volume)
	require.True(c.t, c.hasFile(holder, logKind, writable.volume))
	c.repairDirectories(holder)
	c.startNodes(lost[clustermap.ReplicaCount-1:]...)
	for _, expected := range c.collectUndeletedPhotos(writable.volume) {
		c.waitUntil("the photo is readable", func() error {
			_, err := c.reader.ReadHeader(c.ctx, expected.id)
			return err
		})
	}
	c.startNodes(lost[:clustermap.ReplicaCount-1]...)
}

// drainStoppedSalvageSource requires that the shards of the omitted photos stay needed, also for masters that have lost their log.
func (c *cluster) drainStoppedSalvageSource(_, sealed roles) {
	c.addServers(clustermap.ParityShardCount + 1)
	lost := c.stopFiveMembers(sealed)
	require.ErrorContains(c.t, c.runUntilEnd(newSalvageRequest(sealed.volume)), "the others are salvaged")
	require.Contains(c.t, c.checkStop(sealed.members[len(lost)]), sealed.volume, "its shard decodes photos with the absent ones")
	c.loseMasters()
	time.Sleep(20 * time.Second)
	require.Error(c.t, c.runUntilEnd(protocol.Operation{Kind: protocol.OperationDrain, Server: lost[0].address}))
	require.True(c.t, c.fetchVolumeStatus(sealed.volume).MayLackPhotos)
	c.startNodes(lost[0])
	c.requireAllPhotos(sealed.volume, c.collectUndeletedPhotos(sealed.volume))
	c.startNodes(lost[1:]...)
}
