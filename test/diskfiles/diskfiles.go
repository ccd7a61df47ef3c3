// Package diskfiles inspects the files of a server for the tests, without asking the server.
package diskfiles

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// Disks is the data directories of one server.
type Disks struct {
	FS    vfs.FS
	Paths []string
	// IgnoredVolumes may have any files in CheckFiles.
	IgnoredVolumes []clustermap.VolumeID
}

// ListFiles returns the paths of the files in subdirectory whose names match pattern, except for the hidden owner file.
func (d Disks) ListFiles(subdirectory datadir.Subdirectory, pattern string) (paths []string) {
	for _, root := range d.Paths {
		directory := filepath.Join(root, string(subdirectory))
		names, _ := d.FS.ListDirectory(directory) // A failed directory has no files.
		for _, name := range names {
			if isMatch, _ := filepath.Match(pattern, name); isMatch && !strings.HasPrefix(name, ".") {
				paths = append(paths, filepath.Join(directory, name))
			}
		}
	}
	return paths
}

// CheckFiles returns nil if the disks hold exactly the files that placements need of server id, with every shard intact.
// The logs of incompleteVolumes may remain, because a damaged one is kept until the loss is acknowledged.
func (d Disks) CheckFiles(id clustermap.ServerID, placements []*clustermap.Placement, incompleteVolumes ...clustermap.VolumeID) (failures error) {
	obsoletePaths := slices.Concat(d.ListFiles(datadir.Shards, "*"), d.ListFiles(datadir.Replicas, "*"), d.ListFiles(datadir.Journals, "*"+vfs.TemporarySuffix))
	expectFile := func(subdirectory datadir.Subdirectory, pattern string) {
		paths := d.ListFiles(subdirectory, pattern)
		if len(paths) != 1 {
			failures = errors.Join(failures, fmt.Errorf("server %s has %d files %s, expected 1", id, len(paths), pattern))
		} else if subdirectory == datadir.Shards {
			failures = errors.Join(failures, VerifyShard(d.FS, paths[0]))
		}
		obsoletePaths = slices.DeleteFunc(obsoletePaths, func(path string) bool { return slices.Contains(paths, path) })
	}
	for _, placement := range placements {
		slot, isMember := placement.FindSlot(id)
		if isMember {
			expectFile(datadir.Journals, placement.Volume.String()+".journal")
		}
		if isMember && placement.State == clustermap.Sealed {
			expectFile(datadir.Shards, GetShardPattern(placement, slot))
		}
		if placement.HasReplica(id) {
			expectFile(datadir.Replicas, placement.Volume.String()+"-*.log")
		}
	}
	for _, volume := range incompleteVolumes {
		keptPaths := d.ListFiles(datadir.Replicas, volume.String()+"-*.log")
		obsoletePaths = slices.DeleteFunc(obsoletePaths, func(path string) bool { return slices.Contains(keptPaths, path) })
	}
	for _, volume := range d.IgnoredVolumes {
		obsoletePaths = slices.DeleteFunc(obsoletePaths, func(path string) bool { return strings.HasPrefix(filepath.Base(path), volume.String()) })
	}
	if len(obsoletePaths) > 0 {
		return errors.Join(failures, fmt.Errorf("obsolete files remain: %v", obsoletePaths))
	}
	return failures
}

// GetShardPattern matches the names of the copies of one shard.
func GetShardPattern(placement *clustermap.Placement, slot int) string {
	return fmt.Sprintf("%s-%s-%02d-*.shard", placement.Volume, placement.Generation, slot)
}

// VerifyShard checks the size and every block of a shard file.
func VerifyShard(fs vfs.FS, path string) error {
	file, err := shard.Open(fs, path)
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
