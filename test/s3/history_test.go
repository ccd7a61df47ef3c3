package s3_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/s3/index/indextest"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

var (
	historySeed       = flag.Uint64("history-seed", 1, "seed of the operations and faults of TestHistory")
	historyRoundCount = flag.Int("history-rounds", 1, "number of times that TestHistory injects each fault")
)

const (
	historyClientCount = 12
	// dependentClientCount further clients send the writes that depend on a row that they have read.
	dependentClientCount = 4
	// The clients share activeKeyCount keys, of which one is replaced each keyInterval. That bounds the operations
	// with an unknown outcome per key, in which the check is exponential.
	activeKeyCount = 4
	keyInterval    = 500 * time.Millisecond
	requestTimeout = 2 * time.Second
	// absent is the version of a key that does not exist. Any other version is the size of its content.
	absent = 0
)

// access is an operation on one key. A delete is a write of absent.
type access struct {
	isWrite bool
	version int64
	// expected, unless it is absent, is the only version that the write may replace.
	expected int64
	// isUnknown is set for a write that may have failed.
	isUnknown bool
}

var registerModel = porcupine.Model{
	Init: func() any { return int64(absent) },
	Step: func(state, input, _ any) (bool, any) {
		operation := input.(access)
		if operation.expected != absent && operation.expected != state {
			return operation.isUnknown, state
		}
		return operation.isWrite || operation.version == state, operation.version
	},
}

// errSkipped means that an operation had no effect, because the version that it depends on was absent or replaced.
var errSkipped = errors.New("the operation was skipped")

// history records the operations of each key.
type history struct {
	t            *testing.T
	bucket       *string
	startTime    time.Time
	lastVersion  atomic.Int64
	mutex        sync.Mutex
	operations   map[string][]porcupine.Operation
	resultCounts map[string]int
}

func generateVersion(version int64) []byte {
	content := make([]byte, version)
	_, _ = rand.NewChaCha8([32]byte(binary.LittleEndian.AppendUint64(make([]byte, 24), uint64(version)))).Read(content)
	return content
}

func (h *history) runOperation(g *gateway, name, key string) (result access, err error) {
	ctx, cancel := context.WithTimeout(h.t.Context(), requestTimeout)
	defer cancel()
	switch name {
	case "put":
		result = access{isWrite: true, version: h.lastVersion.Add(1)}
		err = g.tryPut(ctx, h.bucket, key, generateVersion(result.version))
	case "multipart":
		result = access{isWrite: true, version: h.lastVersion.Add(1)}
		err = g.tryMultipartPut(ctx, h.bucket, key, generateVersion(result.version))
	case "delete":
		result = access{isWrite: true, version: absent}
		_, err = g.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: h.bucket, Key: &key})
	case "list":
		var page *s3.ListObjectsV2Output
		if page, err = g.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: h.bucket, Prefix: &key}); err == nil && len(page.Contents) > 0 {
			result.version = *page.Contents[0].Size
		}
	case "get":
		var content []byte
		if content, err = g.tryGet(ctx, &s3.GetObjectInput{Bucket: h.bucket, Key: &key}); err == nil {
			result.version = int64(len(content))
			assert.True(h.t, result.version != absent && bytes.Equal(generateVersion(result.version), content), "key %s has wrong bytes", key)
		} else if getErrorCode(err) == "NoSuchKey" {
			err = nil
		}
	default:
		return h.runDependentOperation(ctx, g, name, key)
	}
	return result, err
}

// runDependentOperation names the version that it depends on by its ETag. A copy of a key onto itself must act as a read of that version.
func (h *history) runDependentOperation(ctx context.Context, g *gateway, name, key string) (result access, err error) {
	sourceKey := key
	if name == "copy" {
		sourceKey = h.formatKey(activeKeyCount / 2)
	}
	source, err := g.HeadObject(ctx, &s3.HeadObjectInput{Bucket: h.bucket, Key: &sourceKey})
	if getErrorCode(err) == "NotFound" {
		return result, errSkipped
	} else if err != nil {
		return result, err
	}
	sourcePath := *h.bucket + "/" + sourceKey
	result = access{isWrite: sourceKey != key, version: *source.ContentLength}
	switch name {
	case "copy", "self-copy":
		_, err = g.CopyObject(ctx, &s3.CopyObjectInput{Bucket: h.bucket, Key: &key, CopySource: &sourcePath, CopySourceIfMatch: source.ETag, MetadataDirective: "REPLACE"})
	case "part copy":
		err = g.tryUploadOfOnePart(ctx, h.bucket, key, func(uploadID *string, number *int32) (*string, error) {
			part, err := g.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
				Bucket: h.bucket, Key: &key, UploadId: uploadID, PartNumber: number, CopySource: &sourcePath, CopySourceIfMatch: source.ETag,
			})
			if err != nil {
				return nil, err
			}
			return part.CopyPartResult.ETag, nil
		})
	case "conditional put":
		result = access{isWrite: true, version: h.lastVersion.Add(1), expected: *source.ContentLength}
		_, err = g.PutObject(ctx, &s3.PutObjectInput{Bucket: h.bucket, Key: &key, Body: bytes.NewReader(generateVersion(result.version)), IfMatch: source.ETag})
	}
	if code := getErrorCode(err); code == "PreconditionFailed" || code == "NoSuchKey" {
		return access{}, errSkipped
	}
	return result, err
}

func (g *gateway) tryMultipartPut(ctx context.Context, bucket *string, key string, content []byte) error {
	return g.tryUploadOfOnePart(ctx, bucket, key, func(uploadID *string, number *int32) (*string, error) {
		part, err := g.UploadPart(ctx, &s3.UploadPartInput{Bucket: bucket, Key: &key, UploadId: uploadID, PartNumber: number, Body: bytes.NewReader(content)})
		if err != nil {
			return nil, err
		}
		return part.ETag, nil
	})
}

func (g *gateway) tryUploadOfOnePart(ctx context.Context, bucket *string, key string, storePart func(uploadID *string, number *int32) (etag *string, err error)) error {
	upload, err := g.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key})
	if err != nil {
		return err
	}
	number := new(int32(1))
	etag, err := storePart(upload.UploadId, number)
	if err != nil {
		return err
	}
	_, err = g.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: number, ETag: etag}}},
	})
	return err
}

// recordOperation lets a failed write take effect at any later time, unless its connection was refused.
func (h *history) recordOperation(g *gateway, name, key string) error {
	operation := porcupine.Operation{Call: int64(time.Since(h.startTime))}
	result, err := h.runOperation(g, name, key)
	result.isUnknown = err != nil
	operation.Input, operation.Return = result, int64(time.Since(h.startTime))
	if response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse && response.HTTPStatusCode() > http.StatusNoContent {
		assert.Equal(h.t, http.StatusServiceUnavailable, response.HTTPStatusCode(), "%s %s: %v", name, key, err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err == nil {
		h.resultCounts[name]++
	} else if result.isWrite && !errors.Is(err, syscall.ECONNREFUSED) {
		h.resultCounts["unknown write"]++
		operation.Return = math.MaxInt64
	} else {
		h.resultCounts["without effect"]++
		return err
	}
	h.operations[key] = append(h.operations[key], operation)
	return err
}

// formatKey returns one of the activeKeyCount keys.
func (h *history) formatKey(offset int) string {
	return fmt.Sprintf("%06d", int(time.Since(h.startTime)/keyInterval)+offset)
}

func (h *history) runClient(ctx context.Context, random *rand.Rand, gateways []*gateway, names []string) {
	for ctx.Err() == nil {
		key := h.formatKey(random.IntN(activeKeyCount))
		if err := h.recordOperation(gateways[random.IntN(len(gateways))], names[random.IntN(len(names))], key); err != nil && !errors.Is(err, errSkipped) {
			time.Sleep(50 * time.Millisecond)
		}
	}
}

func (h *history) requireLinearizable() {
	for key, operations := range h.operations {
		isObserved := map[int64]bool{absent: true}
		for _, operation := range operations {
			if input := operation.Input.(access); !input.isWrite {
				isObserved[input.version] = true
			} else {
				isObserved[input.expected] = true
			}
		}
		// A failed put that no read has seen can be ordered last.
		operations = slices.DeleteFunc(operations, func(operation porcupine.Operation) bool {
			return operation.Return == math.MaxInt64 && !isObserved[operation.Input.(access).version]
		})
		require.Equal(h.t, porcupine.Ok, porcupine.CheckOperationsTimeout(registerModel, operations, harness.Timeout), "key %s: %v", key, operations)
	}
}

// fault is injected, and then ended by the function that it returns.
type fault func() (end func())

func listFaults(random *rand.Rand, gateways []*gateway) (gatewayFaults, serverFaults []fault) {
	cluster := gateways[0].cluster
	for _, g := range gateways {
		gatewayFaults = append(gatewayFaults, func() func() {
			g.kill()
			return g.start
		}, func() func() {
			g.sendSignal(syscall.SIGSTOP)
			return func() { g.sendSignal(syscall.SIGCONT) }
		})
	}
	selectServers := func() []*localcluster.Node {
		servers := slices.Clone(cluster.Servers())
		random.Shuffle(len(servers), func(a, b int) { servers[a], servers[b] = servers[b], servers[a] })
		return servers[:4]
	}
	serverFaults = []fault{func() func() {
		servers := selectServers()
		cluster.KillNodes(servers...)
		return func() { cluster.RestartNodes(servers...) }
	}, func() func() {
		servers := selectServers()
		cluster.Apply(cluster.Pause, servers...)
		return func() { cluster.Apply(cluster.Resume, servers...) }
	}}
	return gatewayFaults, serverFaults
}

func TestHistory(t *testing.T) {
	t.Parallel()
	t.Run("postgres", func(t *testing.T) {
		t.Parallel()
		database := indextest.StartPostgres(t)
		checkHistory(t, database.CreateDatabase(t), func() func() {
			database.Kill()
			return database.Start
		}, func() func() {
			database.Signal(syscall.SIGSTOP)
			return func() { database.Signal(syscall.SIGCONT) }
		})
	})
	t.Run("sqlite", func(t *testing.T) {
		t.Parallel()
		checkHistory(t, indextest.NewSQLiteURL(t))
	})
}

// checkHistory runs clients through two gateways. While 4 servers are down, the database and a gateway
// fail in turn, for longer than the orphan delay.
func checkHistory(t *testing.T, indexURL string, databaseFaults ...fault) {
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1})
	foreignPhoto := cluster.UploadPhotos(1)[0]
	gateways := []*gateway{startGateway(t, cluster, indexURL, "--orphan-delay", "1s"), startGateway(t, cluster, indexURL, "--orphan-delay", "1s")}
	h := &history{t: t, bucket: gateways[0].createBucket(t), startTime: time.Now(), operations: map[string][]porcupine.Operation{}, resultCounts: map[string]int{}}
	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	for position := range uint64(historyClientCount + dependentClientCount) {
		names := []string{"put", "put", "multipart", "delete", "list", "get", "get", "get", "get"}
		if position >= historyClientCount {
			names = []string{"copy", "self-copy", "part copy", "conditional put"}
		}
		clients.Go(func() { h.runClient(ctx, rand.New(rand.NewPCG(*historySeed, position+1)), gateways, names) })
	}

	random := rand.New(rand.NewPCG(*historySeed, 0))
	gatewayFaults, serverFaults := listFaults(random, gateways)
	for range *historyRoundCount {
		others := slices.Concat(gatewayFaults, databaseFaults)
		random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
		for position, serverFault := range serverFaults {
			time.Sleep(time.Second)
			endServerFault := serverFault()
			for _, otherFault := range others[position*len(others)/2:][:len(others)/2] {
				time.Sleep(time.Second)
				end := otherFault()
				time.Sleep(time.Second + time.Duration(random.Int64N(int64(1500*time.Millisecond))))
				end()
			}
			endServerFault()
		}
	}
	stopClients()
	clients.Wait()

	// This gateway also aborts the interrupted multipart uploads.
	collector := startGateway(t, cluster, indexURL, "--orphan-delay", "1s", "--multipart-expiry", "1s")
	for _, g := range gateways {
		g.waitForStatus("/readyz", http.StatusOK)
		g.sendSignal(syscall.SIGTERM)
		require.NoError(t, g.process.Wait())
	}
	collector.requireExactPhotos(t, foreignPhoto.ID)
	for _, key := range slices.Collect(maps.Keys(h.operations)) {
		require.NoError(t, h.recordOperation(collector, "get", key))
	}
	t.Logf("%d keys, results: %v", len(h.operations), h.resultCounts)
	assert.Len(t, h.resultCounts, 11, "each operation and each kind of failure occurs")
	h.requireLinearizable()
}
