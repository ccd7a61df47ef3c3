package s3_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/test/harness"
)

// testSelfCopyRace requires that a key ends with the result of a write that overlaps a change of its metadata.
func testSelfCopyRace(t *testing.T, g *gateway) {
	bucket := g.createBucket(t)
	path := *bucket + "/key"
	for round := range 8 {
		g.putRandom(t, bucket, "key", mebibyte)
		var copies sync.WaitGroup
		copies.Go(func() {
			_, err := g.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: bucket, Key: new("key"), CopySource: &path, MetadataDirective: "REPLACE"})
			assert.True(t, err == nil || getErrorCode(err) == "NoSuchKey", "error: %v", err)
		})
		time.Sleep(time.Duration(round) * time.Millisecond)
		method, expectedStatus := http.MethodPut, http.StatusOK
		if round%2 == 1 {
			method, expectedStatus = http.MethodDelete, http.StatusNotFound
		}
		writeStatus := g.sendSigned(t, method, path, nil).status
		copies.Wait()
		require.Less(t, writeStatus, http.StatusMultipleChoices)
		result := g.sendSigned(t, http.MethodGet, path, nil)
		require.Equal(t, expectedStatus, result.status)
		require.Less(t, len(result.body), mebibyte)
	}
}

// testSelfCopyInParts changes the metadata of a key as the AWS CLI does for a large object.
func testSelfCopyInParts(t *testing.T, g *gateway) {
	bucket := g.createBucket(t)
	path := *bucket + "/key"
	for method, expectedCode := range map[string]string{http.MethodGet: "", http.MethodPut: "PreconditionFailed", http.MethodDelete: "PreconditionFailed"} {
		g.putRandom(t, bucket, "key", 10)
		upload := g.createUpload(t, bucket, "key", "")
		copied, err := g.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{Bucket: bucket, Key: upload.key, UploadId: upload.id, PartNumber: new(int32(1)), CopySource: &path})
		require.NoError(t, err)
		g.sendSigned(t, method, path, nil)
		_, err = upload.complete(nil, types.CompletedPart{PartNumber: new(int32(1)), ETag: copied.CopyPartResult.ETag})
		requireCode(t, expectedCode, err)
		g.sendSigned(t, http.MethodDelete, upload.formatPath(), nil)
	}
}

func testRepeatedCompletion(t *testing.T, g *gateway) {
	upload := g.createUpload(t, g.createBucket(t), "key", types.ChecksumTypeFullObject)
	first, second := upload.uploadPart(1, []byte("first")), upload.uploadPart(2, []byte("second"))
	for range 2 {
		_, err := upload.complete(first.ChecksumCRC32, first)
		require.NoError(t, err)
	}
	for _, parts := range [][]types.CompletedPart{
		{first, second},
		{{PartNumber: second.PartNumber, ETag: first.ETag, ChecksumCRC32: first.ChecksumCRC32}},
		{{PartNumber: first.PartNumber, ETag: second.ETag, ChecksumCRC32: first.ChecksumCRC32}},
		{{PartNumber: first.PartNumber, ETag: first.ETag, ChecksumCRC32: second.ChecksumCRC32}},
	} {
		_, err := upload.complete(nil, parts...)
		requireCode(t, "InvalidPart", err)
	}
	_, err := upload.complete(second.ChecksumCRC32, first)
	requireCode(t, "BadDigest", err)
	_, err = g.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: upload.bucket, Key: upload.key, UploadId: upload.id, MpuObjectSize: new(int64(1)), MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{first}},
	})
	requireCode(t, "InvalidRequest", err)
}

func testExpectationWithoutBody(t *testing.T, g *gateway) {
	for path, finalStatus := range map[string]int{*g.createBucket(t) + "/directory/": http.StatusOK, "absent-bucket/key": http.StatusNotFound} {
		reader := bufio.NewReader(g.startPut(t, path, 0, "Expect", "100-continue"))
		for _, expectedStatus := range []int{http.StatusContinue, finalStatus} {
			response, err := http.ReadResponse(reader, nil)
			require.NoError(t, err)
			require.Equal(t, expectedStatus, response.StatusCode)
			require.NoError(t, response.Body.Close())
		}
	}
}

func testEmptyIfMatch(t *testing.T, g *gateway) {
	bucket := g.createBucket(t)
	content, path := g.putRandom(t, bucket, "key", 10), *bucket+"/key"
	assert.Equal(t, "PreconditionFailed", g.sendSigned(t, http.MethodPut, path, []byte("new"), "If-Match", "").Code)
	assert.Equal(t, "PreconditionFailed", g.sendSigned(t, http.MethodPut, path, []byte("new"), "If-None-Match", `"other"`, "If-None-Match", "*").Code)
	assert.Equal(t, "NoSuchKey", g.sendSigned(t, http.MethodPut, *bucket+"/other", []byte("new"), "If-Match", "").Code)
	assert.Equal(t, "PreconditionFailed", g.sendSigned(t, http.MethodPut, *bucket+"/other", nil, "X-Amz-Copy-Source", path, "X-Amz-Copy-Source-If-Match", "").Code)
	g.requireContent(t, bucket, "key", content)
}

func testBatchDeleteOfControlCharacters(t *testing.T, g *gateway) {
	bucket := g.createBucket(t)
	keptKeys := []string{"\x04", "\x05", "raw"}
	for _, key := range keptKeys {
		g.putRandom(t, bucket, key, 0)
	}
	var document string
	for key, encoded := range map[string]string{
		"raw\x01": "raw\x01", "\x00\x02\x1f": "&#0;&#x2;&#31;", "\uffff": "&#xFFFF;", "&#3;\x03": "<![CDATA[&#3;\x03]]>", "&#6;é": "&amp;#6;&#xe9;",
		"\ue0000004": "\ue0000004", "\ue0000005": "&#xe000;0005",
	} {
		g.putRandom(t, bucket, key, 0)
		document += fmt.Sprintf("<Object><Key>%s</Key></Object>", encoded)
	}
	result := g.sendSigned(t, http.MethodPost, *bucket+"?delete", []byte("<Delete>"+document+"</Delete>"))
	require.Equal(t, http.StatusOK, result.status, "%s", result.body)
	assert.Equal(t, keptKeys, g.listKeys(t, bucket))
}

// testAbandonedDelete sends a delete to a paused gateway and disconnects, as a proxy does before it tries another gateway.
func testAbandonedDelete(t *testing.T, running *gateway) {
	bucket := running.createBucket(t)
	// A gateway may be paused while it has the lock of a SQLite index, so the put comes first.
	content := running.putRandom(t, bucket, "key", 10)
	paused := startGateway(t, running.cluster, running.indexURL)
	paused.sendSignal(syscall.SIGSTOP)
	require.Eventually(t, func() bool {
		var status syscall.WaitStatus
		_, err := syscall.Wait4(paused.process.Process.Pid, &status, syscall.WUNTRACED|syscall.WNOHANG, nil)
		return err == nil && status.Stopped()
	}, harness.Timeout, time.Millisecond)
	require.NoError(t, paused.startRequest(t, http.MethodDelete, *bucket+"/key", 0).Close())
	paused.sendSignal(syscall.SIGCONT)
	require.Eventually(t, func() bool {
		return bytes.Contains(paused.send(t, newRequest(t, http.MethodGet, paused.url+"/metrics", nil)).body, []byte(`operation="DeleteObject"`))
	}, harness.Timeout, 20*time.Millisecond)
	running.requireContent(t, bucket, "key", content)
}
