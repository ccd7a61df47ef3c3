package shardjob

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// BenchmarkJobs runs each job on a 1 GB volume with a mean photo size of 300 KB, over loopback, with
// sources in the page cache and synced output. The rate counts needle bytes for an encode, and the
// bytes of the new shards for a copy or a rebuild.
func BenchmarkJobs(b *testing.B) {
	const volumeSize = 1e9
	var sizes []int
	random := rand.New(rand.NewPCG(1, 2))
	for totalSize := 0; totalSize < volumeSize; totalSize += sizes[len(sizes)-1] {
		sizes = append(sizes, 50_000+int(random.ExpFloat64()*250_000))
	}
	c := startClusterOn(b, func() vfs.FS { return vfs.OS }).sealVolume(shardtest.MakeNeedles(sizes...))
	members := c.listMembers(0, firstSpare)
	for _, benchmark := range []struct {
		name        string
		serverIndex int
		// sealedGeneration is the generation of the placement.
		sealedGeneration clustermap.Generation
		job              protocol.Job
	}{
		{"seal", 0, 0, protocol.Job{Kind: protocol.JobEncode, Generation: 2, Sources: members[:1], Targets: members}},
		{"seal_remote_log", 5, 0, protocol.Job{Kind: protocol.JobEncode, Generation: 2, Sources: members[:1], Targets: members}},
		{"compact", 0, 1, protocol.Job{Kind: protocol.JobEncode, Generation: 2, Targets: members}},
		{"copy", firstSpare, 1, protocol.Job{Kind: protocol.JobCopy, Sources: members[:1], Targets: c.assignSpares(0)}},
		{"rebuild_1", firstSpare, 1, protocol.Job{Kind: protocol.JobRebuild, Sources: members[1:], Targets: c.assignSpares(0)}},
		{"rebuild_4", firstSpare, 1, protocol.Job{Kind: protocol.JobRebuild, Sources: members[4:], Targets: c.assignSpares(0, 1, 2, 3)}},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			c.placement.Generation = benchmark.sealedGeneration
			b.ReportAllocs()
			b.SetBytes(volumeSize)
			startCPUTime := measureCPUTime(b)
			for b.Loop() {
				status, err := c.runJob(benchmark.serverIndex, benchmark.job)
				require.NoError(b, err)
				if benchmark.job.Kind != protocol.JobEncode {
					b.SetBytes(status.DoneBytes)
				}
				b.StopTimer()
				dropJobOutput(b, c)
				b.StartTimer()
			}
			b.ReportMetric((measureCPUTime(b)-startCPUTime).Seconds()/float64(b.N), "cpu-s/op")
		})
	}
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func dropJobOutput(b *testing.B, c *testCluster) {
	for serverIndex, server := range c.servers {
		for _, report := range c.listReports(serverIndex) {
			if serverIndex >= firstSpare || report.Generation != 1 {
				require.NoError(b, server.shards.Drop(shardtest.Volume, report.ShardCopy))
			}
		}
	}
}
