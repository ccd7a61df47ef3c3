package bulk

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/wait"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const (
	benchmarkPhotoSize = 1000
	readInterval       = 2 * time.Millisecond
	idleDuration       = 5 * time.Second
	memoryPollInterval = 10 * time.Millisecond
)

// benchmarkFixture runs commands beside reads of its photos.
type benchmarkFixture struct {
	cluster   *harness.Cluster
	photos    []*harness.Photo
	directory string
}

// BenchmarkCommands runs each command once, on the results of those before it. Use -benchtime 1x.
func BenchmarkCommands(b *testing.B) {
	for _, photoCount := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprint(photoCount), func(b *testing.B) {
			cluster := harness.Start(b, localcluster.Config{MasterCount: 1, RepairDelay: time.Hour})
			f := &benchmarkFixture{cluster: cluster, directory: b.TempDir()}
			f.photos = f.cluster.UploadPhotos(500)
			f.cluster.SealAll()
			f.writeURLFile(b, photoCount)
			b.Run("idle", f.measureIdleReads)
			importLine, listedCount := "put --manifest imported.tsv --from-urls urls.tsv", photoCount+len(f.photos)
			f.measureCommand(b, "put-urls", importLine, photoCount)
			f.measureCommand(b, "put-urls-resumed", importLine, photoCount)
			f.measureCommand(b, "list-logs", "list", listedCount)
			f.cluster.SealAll()
			f.measureCommand(b, "list-shards", "list", listedCount)
			f.measureCommand(b, "get", "get --output-directory photos - < imported.tsv", photoCount)
			f.measureCommand(b, "get-resumed", "get --output-directory photos - < imported.tsv", photoCount)
			f.measureCommand(b, "delete", "delete - < imported.tsv", photoCount)
			b.Run("files", func(b *testing.B) {
				f.writePhotoFiles(b, photoCount)
				f.measureCommand(b, "put", "put --manifest uploaded.tsv files", photoCount)
				f.cluster.SealAll()
				f.cluster.KillNodes(f.cluster.ListMembers(f.photos[0])[0])
				b.Run("idle-member-down", f.measureIdleReads)
				f.measureCommand(b, "list-member-down", "list", listedCount)
				f.measureCommand(b, "delete-member-down", "delete - < uploaded.tsv", photoCount)
			})
		})
	}
}

func generatePhoto() []byte {
	return append([]byte("\xff\xd8\xff"), harness.GenerateContent(benchmarkPhotoSize-3)...)
}

func (f *benchmarkFixture) writePhotoFiles(b *testing.B, photoCount int) {
	directory := filepath.Join(f.directory, "files")
	require.NoError(b, os.Mkdir(directory, 0o700))
	for index := range photoCount {
		require.NoError(b, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), generatePhoto(), 0o600))
	}
	// The write-back of the files is not a part of the command.
	require.NoError(b, exec.Command("sync", "--file-system", directory).Run())
}

func (f *benchmarkFixture) writeURLFile(b *testing.B, photoCount int) {
	source := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(generatePhoto())
	}))
	b.Cleanup(source.Close)
	var lines bytes.Buffer
	for index := range photoCount {
		fmt.Fprintf(&lines, "photo-%d\t%s/%[1]d\n", index, source.URL)
	}
	require.NoError(b, os.WriteFile(filepath.Join(f.directory, "urls.tsv"), lines.Bytes(), 0o600))
}

func (f *benchmarkFixture) measureCommand(b *testing.B, name, commandLine string, expectedLineCount int) {
	b.Run(name, func(b *testing.B) {
		require.Equal(b, 1, b.N, "the commands are not repeatable: use -benchtime 1x")
		command := newCommand(f.cluster, f.directory, "sh", "-c", "exec bellstore "+commandLine)
		var stderr strings.Builder
		command.Stderr = &stderr
		stdout, err := command.StdoutPipe()
		require.NoError(b, err)
		var lineCount int
		f.measureReads(b, func() {
			require.NoError(b, command.Start())
			peakBytes := make(chan uint64)
			go func() { peakBytes <- watchPeakMemory(command.Process.Pid) }()
			for lines := bufio.NewScanner(stdout); lines.Scan(); {
				lineCount++
			}
			require.NoError(b, command.Wait(), &stderr)
			b.ReportMetric(float64(<-peakBytes)/1e6, "peak-MB")
		})
		require.Equal(b, expectedLineCount, lineCount)
		b.ReportMetric(float64(lineCount)/b.Elapsed().Seconds(), "photos/s")
	})
}

// watchPeakMemory polls until the process has ended. Its rusage would include the memory of its parent.
func watchPeakMemory(pid int) (peakBytes uint64) {
	process, err := procfs.NewProc(pid)
	for ; err == nil; time.Sleep(memoryPollInterval) {
		var status procfs.ProcStatus
		status, err = process.NewStatus()
		peakBytes = max(peakBytes, status.VmHWM)
	}
	return peakBytes
}

func (f *benchmarkFixture) measureIdleReads(b *testing.B) {
	f.measureReads(b, func() { time.Sleep(idleDuration) })
}

// measureReads reads open loop while run is running. A failed read counts as infinitely slow.
func (f *benchmarkFixture) measureReads(b *testing.B, run func()) {
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	var reads sync.WaitGroup
	var mutex sync.Mutex
	var milliseconds []float64
	reads.Go(func() {
		for dueTime := time.Now(); wait.Sleep(ctx, time.Until(dueTime)); dueTime = dueTime.Add(readInterval) {
			scheduledTime := dueTime
			reads.Go(func() {
				latency := math.Inf(1)
				if f.cluster.CheckClientRead(f.cluster.Client, f.photos[rand.N(len(f.photos))]) == nil {
					latency = time.Since(scheduledTime).Seconds() * 1000
				}
				mutex.Lock()
				defer mutex.Unlock()
				milliseconds = append(milliseconds, latency)
			})
		}
	})
	run()
	b.StopTimer()
	stop()
	reads.Wait()
	slices.Sort(milliseconds)
	b.ReportMetric(milliseconds[len(milliseconds)*99/100], "read-p99-ms")
}
