package repairbench

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

// encodedVolumeCount is the number of volumes whose photos a phase seals or compacts.
const encodedVolumeCount = 3

// measureOperation reports the read p99 during a command, and the rate at which it has installed shards.
func (c *cluster) measureOperation(name string, photos []*photo, arguments ...string) {
	pattern := filepath.Join(c.directory, "server-*")
	var initialShards map[shard.Name]shardFile
	var duration time.Duration
	p99 := c.measureP99(c.servers, photos, func() time.Time {
		time.Sleep(2 * time.Second)
		initialShards = listShards(pattern)
		startTime := time.Now()
		_, err := c.runCommand(append(arguments, "--wait")...)
		require.NoError(c.b, err)
		duration = time.Since(startTime)
		return startTime
	})
	c.waitUntilIdle()
	var installedBytes int64
	for shardName, file := range listShards(pattern) {
		if file != initialShards[shardName] {
			installedBytes += file.size
		}
	}
	c.b.ReportMetric(float64(installedBytes)/1e6/duration.Seconds(), name+"-MB/s")
	c.b.ReportMetric(p99, name+"-p99-ms")
}

// BenchmarkMaintenance compacts volumes, moves a tenth of the shards, and seals new volumes.
func BenchmarkMaintenance(b *testing.B) {
	c := startCluster(b)
	photos := c.uploadPhotos(*volumeCount)
	c.runOperation("seal", "--all")
	c.measureHealthyReads(c.servers, photos)
	rand.Shuffle(len(photos), func(first, second int) { photos[first], photos[second] = photos[second], photos[first] })
	for _, deleted := range photos[:encodedVolumeCount] {
		_, err := c.runCommand("delete", deleted.ID)
		require.NoError(b, err)
	}
	photos = photos[encodedVolumeCount:]
	c.measureOperation("compaction", photos, "compact", "--all")
	c.measureOperation("move", photos, "rebalance", "--fraction", "0.1")
	c.measureOperation("seal", append(photos, c.uploadPhotos(encodedVolumeCount)...), "seal", "--all")
}

// BenchmarkDiskDrain moves the shards of a server to a new disk beside reads, and then back without any.
func BenchmarkDiskDrain(b *testing.B) {
	c := startCluster(b)
	photos := c.uploadPhotos(*volumeCount)
	c.runOperation("seal", "--all")
	c.measureHealthyReads(c.servers, photos)
	server := slices.MaxFunc(c.servers, func(first, second *localcluster.Node) int {
		return len(listShards(first.Directory)) - len(listShards(second.Directory))
	})
	addDisk := func(path string) {
		require.NoError(b, os.MkdirAll(path, 0o700))
		output, err := c.runCommand("disk", "add", server.Address, path)
		require.NoError(b, err, "%s", output)
	}
	secondPath := server.Directory + "-second"
	addDisk(secondPath)
	c.measureOperation("drain", photos, "disk", "drain", server.Address, server.Directory)
	var drainedBytes int64
	for _, file := range listShards(secondPath) {
		drainedBytes += file.size
	}
	startTime := time.Now()
	addDisk(server.Directory + "-third")
	_, err := c.runCommand("disk", "drain", server.Address, secondPath, "--wait")
	require.NoError(b, err)
	b.ReportMetric(float64(drainedBytes)/1e6/time.Since(startTime).Seconds(), "idle-drain-MB/s")
}
