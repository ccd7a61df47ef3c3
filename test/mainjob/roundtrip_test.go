package mainjob

import (
	"bytes"
	"encoding/json"
	"image"
	"image/jpeg"
	"image/png"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func encodeImages(t *testing.T) map[string][]byte {
	picture := &image.Gray{Pix: harness.GenerateContent(640 * 480), Stride: 640, Rect: image.Rect(0, 0, 640, 480)}
	var jpegFile, pngFile bytes.Buffer
	require.NoError(t, jpeg.Encode(&jpegFile, picture, nil))
	require.NoError(t, png.Encode(&pngFile, picture))
	return map[string][]byte{"image/jpeg": jpegFile.Bytes(), "image/png": pngFile.Bytes()}
}

func postPhoto(t *testing.T, cluster *harness.Cluster, content []byte) *harness.Photo {
	status, body, err := cluster.SendRequest(cluster.Servers()[0], http.MethodPost, "/v1/photos", content)
	require.NoError(t, err)
	require.Equal(t, http.StatusCreated, status, string(body))
	var created struct {
		ID   client.ID
		Size int
	}
	require.NoError(t, json.Unmarshal(body, &created))
	require.Equal(t, len(content), created.Size)
	return cluster.RecordPhoto(created.ID, content)
}

func TestPhotosReadBackBeforeDuringAndAfterSealing(t *testing.T) {
	cluster := harness.Start(t, localcluster.Config{})
	for _, size := range []int{1, 2, 4095, 4096, 4097, 300_000, 1<<20 + 1, 64 << 20} {
		_, err := cluster.TryUpload(size)
		require.NoError(t, err)
		postPhoto(t, cluster, harness.GenerateContent(size))
	}
	for contentType, content := range encodeImages(t) {
		stored, err := cluster.Client.Get(t.Context(), postPhoto(t, cluster, content).ID)
		require.NoError(t, err)
		require.Equal(t, contentType, stored.ContentType)
	}
	cluster.VerifyPhotos(cluster.Servers()...)

	sealResult := make(chan error, 1)
	go func() {
		_, err := cluster.TryCommand("seal", "--all", "--wait")
		sealResult <- err
	}()
	for len(sealResult) == 0 {
		cluster.VerifyPhotos(cluster.Servers()...)
	}
	require.NoError(t, <-sealResult)
	for _, photo := range cluster.ListPhotos() {
		require.Equal(t, "sealed", cluster.Locate(photo).State)
	}
	cluster.VerifyPhotos(cluster.Servers()...)
}

func TestFullVolumeSealsByItselfWithinTheSpaceBudget(t *testing.T) {
	const photoSize, photoCount = 100_000, 3000
	cluster := harness.Start(t, localcluster.Config{ServerCount: 14, VolumeSize: 32 << 20})
	var uploads errgroup.Group
	uploads.SetLimit(16)
	for range photoCount {
		uploads.Go(func() error {
			_, err := cluster.TryUpload(photoSize)
			return err
		})
	}
	require.NoError(t, uploads.Wait())
	first := cluster.ListPhotos()[0]
	volume := cluster.Locate(first).Volume
	listFiles := func(pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(filepath.Dir(cluster.DescriptionPath()), "*", "*", volume+pattern))
		require.NoError(t, err)
		return paths
	}
	require.Eventually(t, func() bool { return len(listFiles("*.log")) == 0 }, harness.Timeout, harness.ReadBound/20)
	require.Len(t, listFiles("*.shard"), 14)

	var storedBytes, photoBytes float64
	for _, path := range listFiles("*") {
		info, err := os.Stat(path)
		require.NoError(t, err)
		storedBytes += float64(info.Size())
	}
	for _, photo := range cluster.ListPhotos() {
		if photo.ID.Redacted()[:len(volume)] == volume {
			photoBytes += photoSize
		}
	}
	require.LessOrEqual(t, storedBytes/photoBytes, 1.45)
	cluster.VerifyPhotos(cluster.Servers()...)
}
