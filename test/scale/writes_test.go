package scale

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bench/fault"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

var (
	volumeGigabytes = flag.Float64("volume-gb", 1, "size of the volume of BenchmarkOneVolume, which needs 4.5 times as much disk")
	meanPhotoSize   = flag.Int("photo-size", 300_000, "mean photo size of BenchmarkOneVolume in bytes")
)

func runConcurrently(b *testing.B, count, concurrency int, action func(index int) error) {
	workers, ctx := errgroup.WithContext(b.Context())
	workers.SetLimit(concurrency)
	for index := 0; index < count && ctx.Err() == nil; index++ {
		workers.Go(func() error { return action(index) })
	}
	require.NoError(b, workers.Wait())
}

// volumeFixture is a cluster whose photos are all in one volume.
type volumeFixture struct {
	*harness.Cluster
	b      *testing.B
	photos []*harness.Photo
	// concurrency keeps about 32 MB of photos in flight.
	concurrency int
}

// BenchmarkOneVolume takes one volume through its life. Each phase reports its duration, and the highest
// peak resident size of a running server.
func BenchmarkOneVolume(b *testing.B) {
	config := localcluster.Config{RepairDelay: 10 * time.Second, VolumeSize: 2 * int64(*volumeGigabytes*1e9)}
	f := &volumeFixture{Cluster: harness.Start(b, config), b: b, concurrency: 1 + 32e6 / *meanPhotoSize}
	var photoBytes int
	f.measureStep("fill", func() { photoBytes = f.fillVolume() })
	f.measureColdStart()
	f.measureStep("seal", f.SealAll)
	b.ReportMetric(float64(f.sumShardBytes(f.Servers()...))/float64(photoBytes), "sealed-B/B")
	f.measureStep("read", f.readPhotos)
	members := f.ListMembers(f.photos[0])
	f.measureStep("move", func() { f.MoveShard(f.photos[0], 0, f.ListServersExcept(members...)[0]) })

	f.Apply(f.Kill, members[1])
	waitUntil(b, "a degraded volume", func() bool {
		_, err := f.TryCommand("status")
		return err != nil
	})
	f.measureStep("repair", func() { f.RunCommand("drain", members[1].ID, "--wait") })
	f.readPhotos()
}

func (f *volumeFixture) measureStep(name string, run func()) {
	startTime := time.Now()
	run()
	f.b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
	var peakBytes float64
	for _, server := range f.Servers() {
		if f.IsRunning(server) {
			peakBytes = max(peakBytes, readUsage(f.b, server.PID).peakResidentBytes)
		}
	}
	f.b.ReportMetric(peakBytes/1e6, name+"-peak-MB")
}

// fillVolume calls the primary of the first photo itself, because a client spreads uploads over the pool.
func (f *volumeFixture) fillVolume() (photoBytes int) {
	first := f.UploadPhotos(1)[0]
	firstID, err := photoid.Parse(first.ID.String())
	require.NoError(f.b, err)
	primary := transport.Peer{Address: f.Locate(first).Replicas[0]}
	connections := transport.NewClient(transport.ClientConfig{})
	defer connections.Close()
	pool := harness.GenerateContent(2 * *meanPhotoSize)
	runConcurrently(f.b, int(*volumeGigabytes*1e9) / *meanPhotoSize, f.concurrency, func(index int) error {
		random := rand.New(rand.NewPCG(uint64(index), 0))
		content := pool[random.IntN(*meanPhotoSize/2):][:*meanPhotoSize/2+random.IntN(*meanPhotoSize)]
		request := &protocol.UploadRequest{Volume: firstID.Volume, ContentType: "image/jpeg", Checksum: checksum.Compute(content)}
		response, _, err := protocol.Upload.CallWithBody(f.b.Context(), connections, primary, request, transport.Body{Parts: [][]byte{content}})
		if err != nil {
			return err
		}
		id, err := client.ParseID(response.ID.String())
		f.RecordPhoto(id, content)
		return err
	})
	f.photos = f.ListPhotos()
	for _, photo := range f.photos {
		photoBytes += len(photo.Content)
	}
	return photoBytes
}

// measureColdStart restarts a secondary whose log is not in the page cache.
func (f *volumeFixture) measureColdStart() {
	placement := f.Locate(f.photos[0])
	servers := f.Servers()
	secondary := servers[slices.IndexFunc(servers, func(server *localcluster.Node) bool { return server.Address == placement.Replicas[1] })]
	f.Apply(f.Kill, secondary)
	paths, err := filepath.Glob(filepath.Join(secondary.Directory, "replicas", placement.Volume+"-*.log"))
	require.NoError(f.b, err)
	log, err := vfs.OS.Open(paths[0])
	require.NoError(f.b, err)
	log.DropCache()
	require.NoError(f.b, log.Close())
	f.measureStep("cold-start", func() { f.RestartNodes(secondary) })
}

func (f *volumeFixture) readPhotos() {
	runConcurrently(f.b, len(f.photos), f.concurrency, func(index int) error { return f.CheckClientRead(f.Client, f.photos[index]) })
}

func (f *volumeFixture) sumShardBytes(servers ...*localcluster.Node) (byteCount int64) {
	for _, server := range servers {
		for _, path := range fault.ListShardPaths(server) {
			info, err := os.Stat(path)
			require.NoError(f.b, err)
			byteCount += info.Size()
		}
	}
	return byteCount
}

// BenchmarkDeletes deletes sealed photos with every member up, and then with a member of each volume down.
func BenchmarkDeletes(b *testing.B) {
	const photoCount = 8200
	cluster := harness.Start(b, localcluster.Config{ServerCount: clustermap.ShardCount})
	runConcurrently(b, photoCount, 128, func(int) error {
		_, err := cluster.TryUpload(2000)
		return err
	})
	cluster.SealAll()
	photos := cluster.ListPhotos()
	measureDeletes := func(name string, count, concurrency int) {
		latencies, startTime := make([]time.Duration, count), time.Now()
		runConcurrently(b, count, concurrency, func(index int) error {
			defer func(callTime time.Time) { latencies[index] = time.Since(callTime) }(time.Now())
			return cluster.TryDelete(photos[index])
		})
		b.ReportMetric(float64(count)/time.Since(startTime).Seconds(), name+"-deletes/s")
		reportLatencies(b, name, latencies)
		runConcurrently(b, count, 16, func(index int) error { return cluster.CheckClientRead(cluster.Client, photos[index]) })
		photos = photos[count:]
	}
	measureDeletes("serial", 200, 1)
	measureDeletes("concurrent", 5000, 128)
	cluster.Apply(cluster.Kill, cluster.Servers()[0])
	measureDeletes("member-down", 3000, 1000)
}

// BenchmarkPutDirectory runs the put command on 100,000 files of 20 KB, and again with all in its manifest.
func BenchmarkPutDirectory(b *testing.B) {
	const fileCount, fileSize = 100_000, 20_000
	directory, manifestPath := b.TempDir(), filepath.Join(b.TempDir(), "manifest.tsv")
	pool := harness.GenerateContent(fileCount + fileSize)
	for index := range fileCount {
		require.NoError(b, os.WriteFile(filepath.Join(directory, strconv.Itoa(index)+".jpg"), pool[index:][:fileSize], 0o600))
	}
	unix.Sync()
	cluster := harness.Start(b, localcluster.Config{})
	for _, name := range []string{"upload", "resume"} {
		startTime := time.Now()
		output := cluster.RunCommand("put", "--manifest", manifestPath, directory)
		b.ReportMetric(fileCount/time.Since(startTime).Seconds(), name+"-files/s")
		require.Equal(b, fileCount, strings.Count(output, "\n"))
	}
}
