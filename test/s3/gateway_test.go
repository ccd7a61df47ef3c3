// Package s3_test runs bellstore-s3 as a real process, on a real cluster and on each database.
package s3_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/s3/api"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const (
	accessKey = "application"
	secretKey = "test-secret-key"
	region    = "us-east-1"
	mebibyte  = 1 << 20
	photoSize = api.MaxPhotoSize

	credentialsDocument = `{"keys": [
		{"access_key": "application", "secret_key": "test-secret-key"},
		{"access_key": "reader", "secret_key": "test-secret-key", "read_only": true},
		{"access_key": "tenant", "secret_key": "test-secret-key", "buckets": ["tenant-bucket"]}]}`
)

var bucketCount atomic.Int64

func TestMain(m *testing.M) { harness.Main(m) }

// buildPrograms returns a directory with bellstore and bellstore-s3.
var buildPrograms = sync.OnceValues(func() (string, error) {
	directory := filepath.Join(filepath.Dir(harness.Binary), "programs") + "/"
	output, err := exec.Command("go", "build", "-o", directory, "../../cmd/bellstore", "../../cmd/bellstore-s3").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	return directory, nil
})

func findProgram(t testing.TB, name string) string {
	directory, err := buildPrograms()
	require.NoError(t, err)
	return filepath.Join(directory, name)
}

// gateway is a bellstore-s3 process.
type gateway struct {
	// Client has the SDK's default settings, except that it does not retry.
	*s3.Client
	t                               testing.TB
	cluster                         *harness.Cluster
	indexURL, address, url, logPath string
	arguments                       []string
	httpClient                      *http.Client
	process                         *exec.Cmd
	// descriptorLimit is the open-file limit of the process, if it is not zero.
	descriptorLimit int
	// stateDirectories replaces the default STATE_DIRECTORY, if it is not empty.
	stateDirectories string
}

func newGateway(t testing.TB, cluster *harness.Cluster, indexURL string, arguments ...string) *gateway {
	address, err := cluster.AllocateAddress()
	require.NoError(t, err)
	directory := t.TempDir()
	g := &gateway{
		t: t, cluster: cluster, indexURL: indexURL, address: address, url: "http://" + address, logPath: filepath.Join(directory, "log"),
		arguments:  append([]string{"--listen", address, "--credentials-file", writeFile(t, directory, "credentials.json", []byte(credentialsDocument))}, arguments...),
		httpClient: &http.Client{Timeout: harness.Timeout, Transport: &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}},
	}
	g.httpClient.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	g.Client = g.newClient(accessKey, secretKey)
	t.Cleanup(func() {
		if g.kill(); t.Failed() {
			log, _ := os.ReadFile(g.logPath)
			t.Logf("log of the gateway on %s:\n%s", address, log[max(0, len(log)-4000):])
		}
	})
	return g
}

func startGateway(t testing.TB, cluster *harness.Cluster, indexURL string, arguments ...string) *gateway {
	g := newGateway(t, cluster, indexURL, arguments...)
	g.start()
	g.waitForStatus("/readyz", http.StatusOK)
	return g
}

func (g *gateway) enableTLS(config *tls.Config) {
	g.url, g.httpClient.Transport.(*http.Transport).TLSClientConfig = "https://"+g.address, config
	g.Client = g.newClient(accessKey, secretKey)
}

func (g *gateway) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(findProgram(g.t, "bellstore-s3"), arguments...)
	if g.descriptorLimit != 0 {
		command = exec.Command("prlimit", append([]string{fmt.Sprint("--nofile=", g.descriptorLimit)}, command.Args...)...)
	}
	command.Env = append(os.Environ(), "BELLSTORE_INDEX="+g.indexURL, "BELLSTORE_ENDPOINTS="+strings.Join(g.cluster.Endpoints(), ","),
		"STATE_DIRECTORY="+cmp.Or(g.stateDirectories, filepath.Dir(g.logPath)))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// runCommand runs bellstore-s3 with the gateway's index and cluster, and returns all of its output.
func (g *gateway) runCommand(arguments ...string) (string, error) {
	output, err := g.newCommand(arguments...).CombinedOutput()
	return string(output), err
}

func (g *gateway) start() {
	log, err := os.OpenFile(g.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(g.t, err)
	defer log.Close()
	g.process = g.newCommand(g.arguments...)
	g.process.Stderr = log
	require.NoError(g.t, g.process.Start())
}

func (g *gateway) sendSignal(signal syscall.Signal) {
	require.NoError(g.t, g.process.Process.Signal(signal))
}

func (g *gateway) kill() {
	if g.process != nil {
		_ = g.process.Process.Kill()
		_ = g.process.Wait()
		g.process = nil
	}
	g.httpClient.CloseIdleConnections()
}

func (g *gateway) waitForStatus(path string, expected int) {
	require.EventuallyWithT(g.t, func(t *assert.CollectT) {
		response, err := g.httpClient.Get(g.url + path)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, expected, response.StatusCode)
	}, harness.Timeout/4, 20*time.Millisecond)
}

func newCredentials(accessKey, secretKey string) aws.CredentialsProvider {
	return aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
	})
}

func (g *gateway) newClient(accessKey, secretKey string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &g.url, Region: region, Credentials: newCredentials(accessKey, secretKey), HTTPClient: g.httpClient, Retryer: aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
}

func (g *gateway) createBucket(t testing.TB) *string {
	bucket := new(fmt.Sprint("bucket-", bucketCount.Add(1)))
	_, err := g.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	return bucket
}

func (g *gateway) tryPut(ctx context.Context, bucket *string, key string, content []byte) error {
	_, err := g.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: bytes.NewReader(content)})
	return err
}

func (g *gateway) putRandom(t testing.TB, bucket *string, key string, size int) []byte {
	content := harness.GenerateContent(size)
	require.NoError(t, g.tryPut(t.Context(), bucket, key, content))
	return content
}

func (g *gateway) tryGet(ctx context.Context, input *s3.GetObjectInput) ([]byte, error) {
	output, err := g.GetObject(ctx, input)
	if err != nil {
		return nil, err
	}
	defer output.Body.Close()
	return io.ReadAll(output.Body)
}

func (g *gateway) requireContent(t testing.TB, bucket *string, key string, expected []byte) {
	t.Helper()
	actual, err := g.tryGet(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: &key})
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "key %q has %d bytes that differ from the expected %d", key, len(actual), len(expected))
}

func (g *gateway) listKeys(t testing.TB, bucket *string) (keys []string) {
	for pages := s3.NewListObjectsV2Paginator(g, &s3.ListObjectsV2Input{Bucket: bucket, EncodingType: "url"}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		for _, object := range page.Contents {
			key, err := url.QueryUnescape(*object.Key)
			require.NoError(t, err)
			keys = append(keys, key)
		}
	}
	return keys
}

func (g *gateway) openIndex(t testing.TB) *index.Index {
	opened, err := index.Open(t.Context(), g.indexURL)
	require.NoError(t, err)
	t.Cleanup(func() { opened.Close() })
	return opened
}

func (g *gateway) listReferencedPhotos(t testing.TB) (ids []client.ID) {
	nameIndex := g.openIndex(t)
	buckets, err := nameIndex.ListBuckets(t.Context())
	require.NoError(t, err)
	for _, bucket := range buckets {
		for _, key := range g.listKeys(t, &bucket.Name) {
			content, err := nameIndex.GetObject(t.Context(), index.Name{Bucket: bucket.Name, Key: key})
			require.NoError(t, err)
			for _, photo := range content.Photos {
				ids = append(ids, photo.ID)
			}
		}
	}
	return ids
}

func listStoredPhotos(ctx context.Context, cluster *harness.Cluster) (ids []client.ID, err error) {
	for entry, err := range cluster.Client.List(ctx) {
		if err != nil {
			return nil, err
		}
		ids = append(ids, entry.ID)
	}
	return ids, nil
}

// requireExactPhotos waits until the store has the photos of the index's objects, otherPhotos, and nothing else.
func (g *gateway) requireExactPhotos(t testing.TB, otherPhotos ...client.ID) {
	expected, nameIndex := append(g.listReferencedPhotos(t), otherPhotos...), g.openIndex(t)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		attemptCount, garbageCount, err := nameIndex.CountBacklog(t.Context())
		require.NoError(collector, err)
		require.Equal(collector, [2]int{}, [2]int{attemptCount, garbageCount}, "uncommitted attempts and queued deletions")
		stored, err := listStoredPhotos(t.Context(), g.cluster)
		require.NoError(collector, err)
		require.Equal(collector, len(expected), len(stored), "number of photos")
		require.ElementsMatch(collector, expected, stored)
	}, harness.Timeout/2, 200*time.Millisecond)
}

func getErrorCode(err error) string {
	if failure, isAPIError := errors.AsType[smithy.APIError](err); isAPIError {
		return failure.ErrorCode()
	}
	return ""
}

func requireCode(t testing.TB, expected string, err error) {
	t.Helper()
	require.Equal(t, expected, getErrorCode(err), "error: %v", err)
}

func writeFile(t testing.TB, directory, name string, content []byte) string {
	path := filepath.Join(directory, name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}
