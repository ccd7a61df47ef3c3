package backup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore/s3store/s3test"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const (
	benchmarkPhotoSize  = 300_000
	benchmarkPhotoCount = 10_000
)

// BenchmarkCopyRates reports the rates of a seal, a first backup, a verification and a restore of the same photos.
// Each is the time of its whole command. Run it with -benchtime 1x.
func BenchmarkCopyRates(b *testing.B) {
	b.Run("directory", func(b *testing.B) { measureRates(b, "file://"+b.TempDir(), nil) })
	b.Run("bucket", func(b *testing.B) { measureRates(b, bucketURL, s3test.Start(b)) })
}

func measureRates(b *testing.B, url string, environment []string) {
	config := localcluster.Config{Environment: environment, VolumeSize: 2 << 30}
	measureRate := func(name string, c cluster, arguments ...string) {
		startTime := time.Now()
		c.RunCommand(arguments...)
		b.ReportMetric(benchmarkPhotoSize*benchmarkPhotoCount/1e6/time.Since(startTime).Seconds(), name+"-MB/s")
	}
	source, content := startCluster(b, url, config), harness.GenerateContent(benchmarkPhotoSize)
	require.NoError(b, parallel.RunAll(slices.Repeat([][]byte{content}, benchmarkPhotoCount), 16, func(content []byte) error {
		_, err := source.Client.Put(b.Context(), content, "image/jpeg")
		return err
	}))
	// Jobs are paced for a second after the last upload.
	time.Sleep(2 * time.Second)
	measureRate("seal", source, "seal", "--all", "--wait")
	measureRate("backup", source, "backup", "--initialize", "--wait")
	measureRate("verify", source, "backup", "verify")
	source.destroy()
	measureRate("restore", startCluster(b, url, config), restoreArguments...)
}
