package faults

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// disk is the data directories of one server.
type disk struct {
	server *localcluster.Node
	fs     vfs.FS
	paths  []string
}

// listFiles returns the paths of the files in subdirectory whose names match pattern.
func (d disk) listFiles(subdirectory datadir.Subdirectory, pattern string) (paths []string) {
	for _, root := range d.paths {
		directory := filepath.Join(root, string(subdirectory))
		names, _ := d.fs.ListDirectory(directory) // A failed directory has no files.
		for _, name := range names {
			if isMatch, _ := filepath.Match(pattern, name); isMatch {
				paths = append(paths, filepath.Join(directory, name))
			}
		}
	}
	return paths
}

func (c *cluster) getDisk(server *localcluster.Node) disk {
	disks := c.listDisks()
	return disks[slices.IndexFunc(disks, func(running disk) bool { return running.server == server })]
}

func (c *cluster) listAllPartialShards() (paths []string) {
	for _, running := range c.listDisks() {
		paths = append(paths, running.listFiles(datadir.Shards, "*"+vfs.TemporarySuffix)...)
	}
	return paths
}

// flipByte durably inverts one byte of a file. A negative offset counts from the end.
func (d disk) flipByte(t testing.TB, path string, offset int64) {
	contents, err := vfs.ReadFile(d.fs, path)
	require.NoError(t, err)
	if offset < 0 {
		offset += int64(len(contents))
	}
	file, err := d.fs.Open(path)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{^contents[offset]}, offset)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func (d disk) verifyShard(path string) error {
	file, err := shard.Open(d.fs, path)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	defer file.Close()
	err = file.VerifySize()
	bodySize := file.Header.GetBodySize(file.Header.ShardIndex)
	for offset := int64(0); offset < bodySize && err == nil; offset += shard.ChunkSize {
		err = file.VerifyBlocks(offset, min(shard.ChunkSize, bodySize-offset))
	}
	return err
}

// checkRedundancy returns nil if the cluster is healthy and idle, and its disks hold exactly the files
// that the placements need, with every shard intact.
func (c *cluster) checkRedundancy() error {
	if status := c.getStatus(); status.Health != protocol.Healthy {
		return fmt.Errorf("cluster is %s: %+v", status.Health, status.Volumes)
	}
	placements, disks := c.listPlacements(), c.listDisks()
	for _, placement := range placements {
		if placement.MoveTarget != 0 || placement.State != clustermap.Writable && len(placement.Replicas) > 0 {
			return fmt.Errorf("volume has unfinished work: %+v", placement)
		}
		if slices.Contains(c.findServers(placement.Members[:]...), nil) {
			return fmt.Errorf("volume %s has a member that is not running", placement.Volume)
		}
	}
	var failures error
	for _, running := range disks {
		failures = errors.Join(failures, running.checkFiles(placements))
	}
	return failures
}

func (d disk) checkFiles(placements []*clustermap.Placement) (failures error) {
	obsoletePaths := slices.Concat(d.listFiles(datadir.Shards, "*"), d.listFiles(datadir.Replicas, "*"), d.listFiles(datadir.Journals, "*"+vfs.TemporarySuffix))
	expectFile := func(subdirectory datadir.Subdirectory, pattern string) {
		paths := d.listFiles(subdirectory, pattern)
		if len(paths) != 1 {
			failures = errors.Join(failures, fmt.Errorf("%s has %d files %s, expected 1", d.server.Name(), len(paths), pattern))
		} else if subdirectory == datadir.Shards {
			failures = errors.Join(failures, d.verifyShard(paths[0]))
		}
		obsoletePaths = slices.DeleteFunc(obsoletePaths, func(path string) bool { return slices.Contains(paths, path) })
	}
	var id clustermap.ServerID
	failures = id.UnmarshalText([]byte(d.server.ID))
	for _, placement := range placements {
		slot, isMember := placement.FindSlot(id)
		if isMember {
			expectFile(datadir.Journals, placement.Volume.String()+".journal")
		}
		if isMember && placement.State == clustermap.Sealed {
			expectFile(datadir.Shards, getShardPattern(placement, slot))
		}
		if placement.HasReplica(id) {
			expectFile(datadir.Replicas, placement.Volume.String()+"-*.log")
		}
	}
	if len(obsoletePaths) > 0 {
		return errors.Join(failures, fmt.Errorf("obsolete files remain: %v", obsoletePaths))
	}
	return failures
}

func getShardPattern(placement *clustermap.Placement, slot int) string {
	return fmt.Sprintf("%s-%s-%02d-*.shard", placement.Volume, placement.Generation, slot)
}
