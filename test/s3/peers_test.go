package s3_test

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/bench/seaweed"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// benchmarkBucket is also the collection that seaweed.Cluster encodes.
var benchmarkBucket = new("bench")

// system is an S3 service in a comparison. Of its gateway, a peer has only the client.
type system struct {
	*gateway
	name string
	// encode converts the stored objects to 10+4 shards. It is nil if they already are.
	encode func()
}

func reservePorts(b *testing.B) int {
	firstPort, reservation, err := localcluster.ReservePortBlock()
	require.NoError(b, err)
	b.Cleanup(func() { reservation.Close() })
	return firstPort
}

func startPeerProcess(b *testing.B, port int, environment []string, argv ...string) *gateway {
	process, err := localcluster.StartProcess(argv, environment, filepath.Join(b.TempDir(), "log"))
	require.NoError(b, err)
	b.Cleanup(func() { assert.NoError(b, process.Kill()) })
	g := &gateway{url: fmt.Sprint("http://127.0.0.1:", port), httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}}
	g.Client = g.newClient(accessKey, secretKey)
	require.EventuallyWithT(b, func(t *assert.CollectT) {
		_, err := g.CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: benchmarkBucket})
		assert.NoError(t, err)
	}, harness.Timeout, 200*time.Millisecond)
	return g
}

// startMinIO runs one process on 14 directories, so unlike the other systems it reads its shards without a network hop.
func startMinIO(b *testing.B) system {
	port := reservePorts(b)
	return system{name: "minio", gateway: startPeerProcess(b, port, []string{
		"MINIO_ROOT_USER=" + accessKey, "MINIO_ROOT_PASSWORD=" + secretKey, "MINIO_STORAGE_CLASS_STANDARD=EC:4",
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CI_CD=on", // The last one permits directories on the root file system.
	}, findTool(b, "minio"), "server", "--quiet", "--address", fmt.Sprint("127.0.0.1:", port), "--certs-dir", b.TempDir(), b.TempDir()+"/disk{1...14}")}
}

// startSeaweed runs the gateway inside a filer with the embedded store, on 3 replicas with fsync.
func startSeaweed(b *testing.B) system {
	const serverCount = 16
	weed, masterPort, directory := findTool(b, "weed"), harness.ReserveSeaweedPorts(b), b.TempDir()
	cluster, err := seaweed.Start(b.Context(), seaweed.Config{Binary: weed, Directory: directory, ServerCount: serverCount, RackCount: 4, VolumeCount: 8, BasePort: masterPort})
	require.NoError(b, err)
	b.Cleanup(func() { assert.NoError(b, cluster.Close()) })
	master, filerPort, s3Port := fmt.Sprint("-master=127.0.0.1:", masterPort), masterPort+serverCount+1, masterPort+serverCount+2
	identities := writeFile(b, directory, "s3.json", fmt.Appendf(nil,
		`{"identities": [{"name": "bench", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`, accessKey, secretKey))
	g := startPeerProcess(b, s3Port, []string{"GOGC=800"}, weed, "-logtostderr", "filer", master, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", fmt.Sprint("-port=", filerPort),
		"-defaultStoreDir="+directory, "-localSocket="+filepath.Join(directory, "filer.sock"), "-s3", fmt.Sprint("-s3.port=", s3Port), "-s3.port.iceberg=0",
		"-s3.config="+identities, "-s3.localSocket="+filepath.Join(directory, "s3.sock"))
	shell := exec.CommandContext(b.Context(), weed, "shell", master, fmt.Sprint("-filer=127.0.0.1:", filerPort))
	shell.Stdin = strings.NewReader("fs.configure -locationPrefix=/buckets/" + *benchmarkBucket + "/ -fsync -apply\n")
	output, err := shell.CombinedOutput()
	require.NoError(b, err, "%s", output)
	require.Regexp(b, `"fsync":\s+true`, string(output))
	return system{g, "seaweedfs", func() {
		_, err := cluster.SealVolumes(b.Context())
		require.NoError(b, err)
	}}
}
