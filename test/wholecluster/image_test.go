package wholecluster

import (
	"encoding/gob"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

const (
	// sealedPhotoCount gives each data shard a photo, and two of them a second one.
	sealedPhotoCount   = clustermap.DataShardCount + 2
	writablePhotoCount = 6
)

// image is the disks of a stopped cluster, from which every case starts. One volume is sealed, and another
// is writable. Both have live and deleted photos.
type image struct {
	Cluster                      clustermap.ClusterID
	Masters, Servers             []map[string][]byte
	WritableVolume, SealedVolume clustermap.VolumeID
	Photos                       []imagePhoto
}

type imagePhoto struct {
	ID        photoid.ID
	Content   []byte
	IsDeleted bool
}

// buildImage starts c on empty disks, fills it, and stores its image at path.
func (c *cluster) buildImage(path string) {
	c.id = c.initializeCluster(c.masters[0])
	c.startNodes(c.listNodes()...)
	c.waitForMasters()
	placements := c.waitForRecovery()
	c.sealedVolume, c.writableVolume = placements[0].Volume, placements[1].Volume
	for volume, count := range map[clustermap.VolumeID]int{c.sealedVolume: sealedPhotoCount, c.writableVolume: writablePhotoCount} {
		for range count {
			c.waitUntil("an upload succeeds", func() error { return c.uploadToVolume(volume) })
		}
		require.NoError(c.t, c.deletePhoto(volume))
	}
	// acknowledgeLoss needs a photo in each of the first 5 shards. Retried uploads change which photo was deleted.
	for shardIndex := range clustermap.ParityShardCount + 1 {
		for !slices.ContainsFunc(c.listLivePhotos(c.sealedVolume), func(live *photo) bool { return live.id.Key.ShardIndex() == shardIndex }) {
			c.waitUntil("an upload succeeds", func() error { return c.uploadToVolume(c.sealedVolume) })
		}
	}
	require.NoError(c.t, c.runOperation(protocol.Operation{Kind: protocol.OperationSeal, Volumes: []clustermap.VolumeID{c.sealedVolume}}))
	require.NoError(c.t, c.deletePhoto(c.sealedVolume))
	c.waitForRecovery()
	c.readAllPhotos()
	c.stopNodes(shutDown, c.listNodes()...)

	built := image{Cluster: c.id, WritableVolume: c.writableVolume, SealedVolume: c.sealedVolume}
	for _, stopped := range c.masters {
		built.Masters = append(built.Masters, c.readMasterFiles(stopped))
	}
	for _, stopped := range c.servers {
		built.Servers = append(built.Servers, stopped.fs.ReadFiles())
	}
	for _, stored := range c.photos {
		built.Photos = append(built.Photos, imagePhoto{stored.id, stored.content, stored.isDeleted})
	}
	file, err := os.Create(path)
	require.NoError(c.t, err)
	require.NoError(c.t, errors.Join(gob.NewEncoder(file).Encode(built), file.Close()))
}

func readImage(path string) (loaded *image, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return loaded, gob.NewDecoder(file).Decode(&loaded)
}

// startFromImage returns once the cluster is healthy and under load.
func (c *cluster) startFromImage(loaded *image) {
	c.id, c.writableVolume, c.sealedVolume = loaded.Cluster, loaded.WritableVolume, loaded.SealedVolume
	for index, files := range loaded.Masters {
		c.writeMasterFiles(c.masters[index], files)
	}
	for index, files := range loaded.Servers {
		for path, contents := range files {
			disks := c.servers[index].fs
			require.NoError(c.t, errors.Join(disks.CreateDirectory(filepath.Dir(path)), vfs.ReplaceFile(disks, path, contents)))
		}
	}
	for _, stored := range loaded.Photos {
		c.photos = append(c.photos, &photo{id: stored.ID, content: stored.Content, isDeleteInvoked: stored.IsDeleted, isDeleted: stored.IsDeleted})
	}
	c.markFaults(unavailable, c.servers...)
	c.startNodes(c.listNodes()...)
	c.waitForRecovery()
	c.tasks.Go(c.readContinuously)
}

// readMasterFiles returns the contents by relative path.
func (c *cluster) readMasterFiles(stopped *node) map[string][]byte {
	files, root := map[string][]byte{}, os.DirFS(stopped.directory)
	require.NoError(c.t, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = fs.ReadFile(root, path)
		}
		return err
	}))
	return files
}

func (c *cluster) writeMasterFiles(stopped *node, files map[string][]byte) {
	require.NoError(c.t, os.RemoveAll(stopped.directory))
	for path, contents := range files {
		path = filepath.Join(stopped.directory, path)
		require.NoError(c.t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, contents, 0o600)))
	}
}

// backUpServers returns the durable state of each server's disks.
func (c *cluster) backUpServers() map[*node]*memfs.FS {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	backups := map[*node]*memfs.FS{}
	for _, source := range slices.Concat(c.servers, c.clones) {
		backups[source] = source.fs.Crash()
	}
	return backups
}
