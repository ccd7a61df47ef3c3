package s3_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/tlstest"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/index/indextest"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func requireStoredPhotos(t testing.TB, cluster *harness.Cluster) []client.ID {
	ids, err := listStoredPhotos(t.Context(), cluster)
	require.NoError(t, err)
	return ids
}

// startStalledPut returns once the gateway has stored the first photo of a put whose last byte is outstanding.
func (g *gateway) startStalledPut(t testing.TB, path string) openPut {
	previousCount := len(requireStoredPhotos(t, g.cluster))
	put := g.startPut(t, path, photoSize+2)
	put.sendBytes(t, make([]byte, photoSize+1))
	require.Eventually(t, func() bool { return len(requireStoredPhotos(t, g.cluster)) > previousCount }, harness.Timeout, 20*time.Millisecond)
	return put
}

// TestRecovery shares one cluster, which the last case stops.
func TestRecovery(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1})
	cluster.UploadPhotos(1)
	t.Run("orphans", func(t *testing.T) { testOrphans(t, cluster) })
	t.Run("restored index", func(t *testing.T) { testRestoredIndex(t, cluster) })
	t.Run("missing index", func(t *testing.T) { testMissingIndex(t, cluster) })
	t.Run("earlier state directory", func(t *testing.T) { testEarlierStateDirectory(t, cluster) })
	t.Run("lost volume", func(t *testing.T) { testLostVolume(t, cluster) })
	t.Run("stuck cancellation", func(t *testing.T) { testStuckCancellation(t, cluster) })
	t.Run("retention for the archive", func(t *testing.T) { testRetentionForTheArchive(t, cluster) })
	t.Run("another cluster", func(t *testing.T) { testAnotherCluster(t, cluster) })
	t.Run("connection limit", func(t *testing.T) { testConnectionLimit(t, cluster) })
	t.Run("outages", func(t *testing.T) { testOutages(t, cluster) })
}

func testOrphans(t *testing.T, cluster *harness.Cluster) {
	otherPhotos := requireStoredPhotos(t, cluster)
	crashing := startGateway(t, cluster, indextest.NewSQLiteURL(t))
	stalling := startGateway(t, cluster, crashing.indexURL)
	bucket := crashing.createBucket(t)
	original := crashing.putRandom(t, bucket, "key", 10)
	abandonedUpload := crashing.createUpload(t, bucket, "key", "")
	abandonedUpload.uploadPart(1, []byte("part"))
	crashing.startStalledPut(t, *bucket+"/key")
	crashing.kill()
	cluster.SealAll()
	stalledPut := stalling.startStalledPut(t, *bucket+"/key")

	collector := startGateway(t, cluster, crashing.indexURL, "--orphan-delay", "1s", "--multipart-expiry", "1s")
	collector.requireExactPhotos(t, otherPhotos...)
	stalledPut.sendBytes(t, []byte{0})
	assert.Equal(t, "ServiceUnavailable", stalledPut.receiveReply(t).Code)
	assert.Equal(t, "NoSuchUpload", collector.sendSigned(t, http.MethodGet, abandonedUpload.formatPath(), nil).Code)
	collector.requireContent(t, bucket, "key", original)
	collector.requireExactPhotos(t, otherPhotos...)
}

func testRestoredIndex(t *testing.T, cluster *harness.Cluster) {
	otherPhotos := requireStoredPhotos(t, cluster)
	g := startGateway(t, cluster, indextest.NewSQLiteURL(t))
	bucket := g.createBucket(t)
	kept := g.putRandom(t, bucket, "kept", 10)
	g.putRandom(t, bucket, "replaced\n", 10)
	upload := g.createUpload(t, bucket, "multipart", "")
	part := upload.uploadPart(1, []byte("part"))
	put := g.startStalledPut(t, *bucket+"/in-flight")
	backupDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(filepath.Dir(strings.TrimPrefix(g.indexURL, "sqlite://")))))

	put.sendBytes(t, []byte{0})
	require.Equal(t, http.StatusOK, put.receiveReply(t).status)
	_, err := upload.complete(nil, part)
	require.NoError(t, err)
	g.putRandom(t, bucket, "replaced\n", 10)
	g.putRandom(t, bucket, "later", 10)
	g.requireExactPhotos(t, otherPhotos...)

	restored := newGateway(t, cluster, "sqlite://"+filepath.Join(backupDirectory, "index.db"), "--orphan-delay", "1s", "--multipart-expiry", "1s")
	output, err := restored.runCommand("confirm-restore")
	require.NoError(t, err, output)
	restored.start()
	time.Sleep(3500 * time.Millisecond)
	restored.requireContent(t, bucket, "kept", kept)
	assert.Equal(t, "InternalError", restored.sendSigned(t, http.MethodGet, *bucket+"/replaced%0A", nil).Code)
	output, err = restored.runCommand("check")
	assert.Error(t, err)
	assert.Equal(t, fmt.Sprintf("missing\t%s\t\"replaced\\n\"\nbellstore-s3: 1 of 2 objects are missing or unverified\n", *bucket), output)
	g.requireExactPhotos(t, otherPhotos...)
}

func (g *gateway) requireRefusedStart(expectedMessage string) {
	g.start()
	timer := time.AfterFunc(harness.Timeout/4, func() { _ = g.process.Process.Kill() })
	defer timer.Stop()
	require.EqualError(g.t, g.process.Wait(), "exit status 1")
	log, err := os.ReadFile(g.logPath)
	require.NoError(g.t, err)
	require.Contains(g.t, string(log), expectedMessage)
}

// startWithShippedPaths uses the SQLite path and the state directories of deploy/systemd, below a temporary root.
func startWithShippedPaths(t *testing.T, cluster *harness.Cluster) *gateway {
	findSetting := func(name, pattern string) string {
		content, err := os.ReadFile(filepath.Join(repositoryRoot, "deploy/systemd", name))
		require.NoError(t, err)
		return regexp.MustCompile(pattern).FindStringSubmatch(string(content))[1]
	}
	root := t.TempDir()
	var directories []string
	for name := range strings.FieldsSeq(findSetting("bellstore-s3.service", `(?m)^StateDirectory=(.*)`)) {
		directory := filepath.Join(root, "var/lib", name)
		require.NoError(t, os.MkdirAll(directory, 0o700))
		directories = append(directories, directory)
	}
	g := newGateway(t, cluster, "sqlite://"+root+findSetting("s3.env", `sqlite://(\S+\.db)`))
	g.stateDirectories = strings.Join(directories, ":")
	g.start()
	g.waitForStatus("/readyz", http.StatusOK)
	return g
}

// testMissingIndex replaces the directory of the index with an empty one, as an unmount does.
func testMissingIndex(t *testing.T, cluster *harness.Cluster) {
	g := startWithShippedPaths(t, cluster)
	bucket := g.createBucket(t)
	content := g.putRandom(t, bucket, "key", 10)
	g.kill()
	mountPoint, unmountedDirectory := filepath.Dir(strings.TrimPrefix(g.indexURL, "sqlite://")), filepath.Join(t.TempDir(), "unmounted")
	require.NoError(t, os.Rename(mountPoint, unmountedDirectory))
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	for range 2 {
		g.requireRefusedStart("--previous-index-is-lost")
	}
	assert.NoFileExists(t, filepath.Join(mountPoint, "index.db"))
	// A gateway on a new host cannot know better.
	startGateway(t, cluster, g.indexURL).kill()
	g.requireRefusedStart("has another index")
	require.NoError(t, os.RemoveAll(mountPoint))
	require.NoError(t, os.Mkdir(mountPoint, 0o700))

	g.arguments = append(g.arguments, "--previous-index-is-lost")
	g.start()
	g.waitForStatus("/readyz", http.StatusOK)
	assert.Equal(t, "NoSuchBucket", g.sendSigned(t, http.MethodGet, *bucket+"/key", nil).Code)
	g.kill()

	g.arguments = g.arguments[:len(g.arguments)-1]
	require.NoError(t, os.RemoveAll(mountPoint))
	require.NoError(t, os.Rename(unmountedDirectory, mountPoint))
	g.start()
	g.waitForStatus("/readyz", http.StatusOK)
	g.requireContent(t, bucket, "key", content)
}

// testEarlierStateDirectory loses the index just before the first start with a unit that names a further state directory first.
func testEarlierStateDirectory(t *testing.T, cluster *harness.Cluster) {
	g := startGateway(t, cluster, indextest.NewSQLiteURL(t))
	g.kill()
	require.NoError(t, os.RemoveAll(filepath.Dir(strings.TrimPrefix(g.indexURL, "sqlite://"))))
	g.stateDirectories = t.TempDir() + ":" + filepath.Dir(g.logPath)
	g.requireRefusedStart("--previous-index-is-lost")
}

// testLostVolume queues deletions in a volume that the cluster lacks, as after the restore of an older store.
func testLostVolume(t *testing.T, cluster *harness.Cluster) {
	otherPhotos := requireStoredPhotos(t, cluster)
	g := startGateway(t, cluster, indextest.NewSQLiteURL(t))
	name, nameIndex := index.Name{Bucket: *g.createBucket(t), Key: "key"}, g.openIndex(t)
	g.kill()
	createID := func(volume clustermap.VolumeID, cookie uint64) client.ID {
		id, err := client.ParseID(photoid.ID{Volume: volume, Cookie: cookie}.String())
		require.NoError(t, err)
		return id
	}
	survivingID, err := cluster.Client.Put(t.Context(), []byte{0}, "")
	require.NoError(t, err)
	const lostVolume, otherVolume = 0xa1, 0xa2
	for _, ids := range [][]client.ID{{createID(lostVolume, 1)}, {survivingID, createID(lostVolume, 2)}, {createID(otherVolume, 3)}} {
		content := &index.Content{Size: int64(len(ids))}
		for _, id := range ids {
			content.Photos = append(content.Photos, index.Photo{ID: id, Size: 1})
		}
		require.NoError(t, nameIndex.PutObject(t.Context(), name, content, index.Write{}, func(*index.Content) error { return nil }))
	}
	require.NoError(t, nameIndex.DeleteObjects(t.Context(), name.Bucket, name.Key))
	require.NoError(t, nameIndex.RecordAttempt(t.Context(), "write", client.Attempt(createID(lostVolume, 4).String()+"-100")))
	require.NoError(t, nameIndex.AbandonWrite(t.Context(), "write"))

	for _, step := range []struct {
		volume               clustermap.VolumeID
		expectedGarbageCount int
	}{{lostVolume, 1}, {otherVolume, 0}} {
		output, err := g.runCommand("acknowledge", step.volume.String())
		require.NoError(t, err, output)
		_, garbageCount, err := nameIndex.CountBacklog(t.Context())
		require.NoError(t, err)
		assert.Equal(t, step.expectedGarbageCount, garbageCount)
	}
	assert.ElementsMatch(t, otherPhotos, requireStoredPhotos(t, cluster))

	// The deletions of a volume that the cluster serves are never dropped unexecuted.
	storedID, err := cluster.Client.Put(t.Context(), []byte{0}, "")
	require.NoError(t, err)
	content := &index.Content{Size: 1, Photos: []index.Photo{{ID: storedID, Size: 1}}}
	require.NoError(t, nameIndex.PutObject(t.Context(), name, content, index.Write{}, func(*index.Content) error { return nil }))
	require.NoError(t, nameIndex.DeleteObjects(t.Context(), name.Bucket, name.Key))
	parsedID, err := photoid.Parse(storedID.String())
	require.NoError(t, err)
	output, err := g.runCommand("acknowledge", parsedID.Volume.String())
	require.NoError(t, err, output)
	assert.ElementsMatch(t, otherPhotos, requireStoredPhotos(t, cluster))
}

// testStuckCancellation deletes a key while the gateway tries to cancel an upload to a volume that no server knows.
func testStuckCancellation(t *testing.T, cluster *harness.Cluster) {
	otherPhotos := requireStoredPhotos(t, cluster)
	g := startGateway(t, cluster, indextest.NewSQLiteURL(t))
	bucket := g.createBucket(t)
	g.putRandom(t, bucket, "key", 10)
	require.NoError(t, indextest.Execute(g.indexURL, fmt.Sprintf("INSERT INTO garbage VALUES ('%s-100', '', 0)", photoid.ID{Volume: 0xa1, Cookie: 1})))
	require.Eventually(t, func() bool {
		return indextest.QueryNumber(t, g.indexURL, "SELECT due_time FROM garbage") > 0
	}, harness.Timeout, 20*time.Millisecond)
	require.Equal(t, http.StatusNoContent, g.sendSigned(t, http.MethodDelete, *bucket+"/key", nil).status)
	require.Eventually(t, func() bool { return len(requireStoredPhotos(t, cluster)) == len(otherPhotos) }, harness.Timeout, 50*time.Millisecond)
	log, err := os.ReadFile(g.logPath)
	require.NoError(t, err)
	assert.NotContains(t, string(log), "cancel an upload", "the photo is deleted before the cancellation times out")
}

// testAnotherCluster also covers a cluster key, and TLS between the client and the gateway.
func testAnotherCluster(t *testing.T, cluster *harness.Cluster) {
	keyFile, pemFile := filepath.Join(t.TempDir(), "key"), tlstest.CreatePEMFile(t)
	require.NoError(t, exec.Command(harness.Binary, "keygen", keyFile).Run())
	keyedCluster := harness.Start(t, localcluster.Config{MasterCount: 1, ServerCount: 14, KeyFile: keyFile})
	g := newGateway(t, keyedCluster, indextest.NewSQLiteURL(t), "--key-file", keyFile, "--tls-cert", pemFile, "--tls-key", pemFile)
	tlsConfig, err := transport.LoadTLS(transport.TLSFiles{CA: pemFile})
	require.NoError(t, err)
	g.enableTLS(tlsConfig)
	g.start()
	g.waitForStatus("/readyz", http.StatusOK)
	bucket := g.createBucket(t)
	// Over TLS, the SDK sends chunks with a trailing checksum.
	g.requireContent(t, bucket, "key", g.putRandom(t, bucket, "key", 200_000))
	g.sendSignal(syscall.SIGTERM)
	require.NoError(t, g.process.Wait())

	uploadToken, err := exec.Command(harness.Binary, "token", "--key-file", keyFile, "--scope", "upload").Output()
	require.NoError(t, err)
	g.arguments = append(g.arguments, "--token", string(uploadToken))
	g.requireRefusedStart(`the token has scope "upload", expected "write"`)

	misdirected := newGateway(t, cluster, g.indexURL)
	output, err := misdirected.runCommand(append(misdirected.arguments, "--cluster-id", cluster.ID().String())...)
	assert.Error(t, err)
	assert.Contains(t, output, "the index belongs to cluster "+keyedCluster.ID().String())
	misdirected.start()
	misdirected.waitForStatus("/healthz", http.StatusOK)
	assert.Equal(t, "ServiceUnavailable", misdirected.sendSigned(t, http.MethodGet, *bucket+"/key", nil).Code)
	misdirected.waitForStatus("/readyz", http.StatusServiceUnavailable)
	misdirected.kill()

	output, err = misdirected.runCommand("confirm-restore", "--cluster-id", cluster.ID().String())
	require.NoError(t, err, output)
	misdirected.start()
	misdirected.waitForStatus("/readyz", http.StatusOK)
	misdirected.requireContent(t, bucket, "new", misdirected.putRandom(t, bucket, "new", 10))
}

func testOutages(t *testing.T, cluster *harness.Cluster) {
	database := indextest.StartPostgres(t)
	g := startGateway(t, cluster, database.CreateDatabase(t))
	bucket := g.createBucket(t)
	content := g.putRandom(t, bucket, "key", 10)
	database.Kill()
	for _, request := range []string{"GET /key", "GET /absent", "HEAD /absent", "GET ", "HEAD ", "PUT /key", "DELETE /key", "GET /key?uploadId=1"} {
		method, suffix, _ := strings.Cut(request, " ")
		assert.Equal(t, http.StatusServiceUnavailable, g.sendSigned(t, method, *bucket+suffix, nil).status, request)
	}
	g.waitForStatus("/readyz", http.StatusServiceUnavailable)
	database.Start()
	g.waitForStatus("/readyz", http.StatusOK)
	g.requireContent(t, bucket, "key", content)

	// A response that has started ends before its declared length.
	large := g.putRandom(t, bucket, "large", 3*photoSize)
	download, err := g.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: new("large")})
	require.NoError(t, err)
	defer download.Body.Close()
	cluster.KillNodes(cluster.Servers()...)
	received, err := io.ReadAll(download.Body)
	assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
	assert.True(t, bytes.HasPrefix(large, received))
	assert.Equal(t, "ServiceUnavailable", g.sendSigned(t, http.MethodGet, *bucket+"/key", nil).Code)
	g.waitForStatus("/readyz", http.StatusServiceUnavailable)
}

func TestBellstoreLinksNoDependencyOfTheGateway(t *testing.T) {
	packages, err := exec.Command("go", "list", "-deps", "../../cmd/bellstore").Output()
	require.NoError(t, err)
	assert.NotRegexp(t, `bellstore/internal/s3|github.com/aws/|github.com/jackc/|modernc.org/`, string(packages))
}
