package faults

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/test/diskfiles"
)

// disk is the data directories of one server.
type disk struct {
	server *localcluster.Node
	fs     vfs.FS
	paths  []string
}

func (d disk) listFiles(subdirectory datadir.Subdirectory, pattern string) []string {
	return diskfiles.Disks{FS: d.fs, Paths: d.paths}.ListFiles(subdirectory, pattern)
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
		var id clustermap.ServerID
		failures = errors.Join(failures, id.UnmarshalText([]byte(running.server.ID)))
		failures = errors.Join(failures, diskfiles.Disks{FS: running.fs, Paths: running.paths}.CheckFiles(id, placements))
	}
	return failures
}
