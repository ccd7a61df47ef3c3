package faults

import (
	"context"
	"math"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const (
	photoSize = 48 << 10
	photoType = "image/jpeg"
	// photoCount gives each data shard four photos, of which deletePhotos deletes one.
	photoCount   = 4 * clustermap.DataShardCount
	deletedCount = clustermap.DataShardCount
	paritySlot   = clustermap.ShardCount - 1
)

// volume is one volume and the photos that a test has uploaded to it.
type volume struct {
	*cluster
	id     clustermap.VolumeID
	photos []*harness.Photo
}

// selectEmptyVolume returns a writable volume that the test has not used.
func (c *cluster) selectEmptyVolume() *volume {
	c.T.Helper()
	selected := &volume{cluster: c}
	c.waitForCondition("an empty volume exists", func() bool {
		for _, status := range callLeader(c, protocol.GetStatus, &protocol.StatusRequest{MaxVolumeCount: math.MaxInt16}).Volumes {
			if status.State == clustermap.Writable && status.Health == protocol.Healthy && status.NeedleCount == 0 && !slices.Contains(c.filledVolumes, status.Volume) {
				selected.id = status.Volume
			}
		}
		return selected.id != 0
	})
	c.filledVolumes = append(c.filledVolumes, selected.id)
	return selected
}

// fillVolume returns a writable volume with photoCount photos.
func (c *cluster) fillVolume() *volume {
	c.T.Helper()
	filled := c.selectEmptyVolume()
	filled.uploadPhotos(photoCount, photoSize)
	return filled
}

// createSealedVolume returns a volume whose shards hold deleted photos too, and whose placement c.Client has cached.
func (c *cluster) createSealedVolume() *volume {
	c.T.Helper()
	sealed := c.fillVolume()
	sealed.runOperation("seal")
	c.DeletePhotos(sealed.photos[:deletedCount]...)
	c.verifyReads()
	return sealed
}

func (v *volume) uploadPhotos(count, size int) {
	v.T.Helper()
	primary := v.listReplicas()[0]
	for range count {
		v.WaitUntil(func() error { return v.tryUpload(primary, size) })
	}
}

// tryUpload sends an upload for this volume to server, as a client with any map may.
func (v *volume) tryUpload(server *localcluster.Node, size int) error {
	content := harness.GenerateContent(size)
	id, err := v.sendUpload(server, content)
	if err == nil {
		v.photos = append(v.photos, v.RecordPhoto(id, content))
	}
	return err
}

func (v *volume) sendUpload(server *localcluster.Node, content []byte) (client.ID, error) {
	ctx, cancel := context.WithTimeout(v.T.Context(), harness.Timeout)
	defer cancel()
	request := &protocol.UploadRequest{Volume: v.id, ContentType: photoType, Checksum: checksum.Compute(content)}
	response, reply, err := protocol.Upload.CallWithBody(ctx, v.connections, transport.Peer{Address: server.Address}, request, transport.Body{Parts: [][]byte{content}})
	if err != nil {
		return client.ID{}, err
	}
	reply.Release()
	return client.ParseID(response.ID.String())
}

// sendDelete makes server coordinate a delete, as a client with any map may.
func (v *volume) sendDelete(server *localcluster.Node, photo *harness.Photo) error {
	ctx, cancel := context.WithTimeout(v.T.Context(), harness.Timeout)
	defer cancel()
	request := &protocol.DeleteBatchRequest{IDs: []photoid.ID{decodeID(photo)}}
	response, err := protocol.DeleteBatch.Call(ctx, v.connections, transport.Peer{Address: server.Address}, request)
	if err == nil && response.Errors[0] != nil {
		return response.Errors[0]
	}
	return err
}

func decodeID(photo *harness.Photo) photoid.ID {
	id, _ := photoid.Parse(photo.ID.String()) // The client has parsed the same text.
	return id
}

// listLivePhotos returns the photos of a data shard that createSealedVolume has not deleted.
func (v *volume) listLivePhotos(slot int) []*harness.Photo {
	return slices.DeleteFunc(slices.Clone(v.photos[deletedCount:]), func(photo *harness.Photo) bool { return decodeID(photo).Key.ShardIndex() != slot })
}

func (v *volume) getPlacement() *clustermap.Placement {
	placements := v.listPlacements()
	return placements[slices.IndexFunc(placements, func(placement *clustermap.Placement) bool { return placement.Volume == v.id })]
}

// findServers returns the running server of each ID, or nil.
func (c *cluster) findServers(ids ...clustermap.ServerID) []*localcluster.Node {
	servers := make([]*localcluster.Node, len(ids))
	for _, server := range c.listRunningServers() {
		if index := slices.IndexFunc(ids, func(id clustermap.ServerID) bool { return id.String() == server.ID }); index >= 0 {
			servers[index] = server
		}
	}
	return servers
}

// listMembers returns the members in slot order.
func (v *volume) listMembers() []*localcluster.Node {
	return v.findServers(v.getPlacement().Members[:]...)
}

func (v *volume) listReplicas() []*localcluster.Node {
	return v.findServers(v.getPlacement().Replicas...)
}

func (v *volume) listNonMembers() []*localcluster.Node {
	return excludeNodes(v.listRunningServers(), v.listMembers()...)
}

func excludeNodes(nodes []*localcluster.Node, excluded ...*localcluster.Node) []*localcluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *localcluster.Node) bool { return slices.Contains(excluded, node) })
}

// listFiles returns the installed files of the volume in a subdirectory of server.
func (v *volume) listFiles(server *localcluster.Node, subdirectory datadir.Subdirectory) []string {
	return slices.DeleteFunc(v.getDisk(server).listFiles(subdirectory, v.id.String()+"*"), func(path string) bool { return filepath.Ext(path) == vfs.TemporarySuffix })
}

func (v *volume) listPartialShards(server *localcluster.Node) []string {
	return v.getDisk(server).listFiles(datadir.Shards, v.id.String()+"*"+vfs.TemporarySuffix)
}

// corruptFile inverts one byte of the volume's file in a subdirectory of server.
func (v *volume) corruptFile(server *localcluster.Node, subdirectory datadir.Subdirectory, offset int64) {
	v.getDisk(server).flipByte(v.T, v.listFiles(server, subdirectory)[0], offset)
}

func (v *volume) buildCommand(operation string) []string {
	return []string{operation, v.id.String(), "--wait"}
}

func (v *volume) buildMoveCommand(slot int, target *localcluster.Node) []string {
	return append(v.buildCommand("move"), strconv.Itoa(slot), "--to", target.ID)
}

func (v *volume) runOperation(operation string) {
	v.T.Helper()
	v.RunCommand(v.buildCommand(operation)...)
}

func (v *volume) moveShard(slot int, target *localcluster.Node) {
	v.T.Helper()
	v.RunCommand(v.buildMoveCommand(slot, target)...)
}

// moveShards requests at once that slot i moves to targets[i], and waits for all moves.
func (v *volume) moveShards(targets []*localcluster.Node) {
	v.T.Helper()
	for slot, target := range targets {
		waitForMove := v.startCommand(v.buildMoveCommand(slot, target)...)
		defer waitForMove()
	}
}
