package s3_test

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/test/harness"
)

func computeCRC32(content []byte) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(content)))
}

func testBadBodies(t *testing.T, g *gateway) {
	bucket := g.createBucket(t)
	path, original := *bucket+"/key", g.putRandom(t, bucket, "key", 10)
	// The larger body has a stored photo when its end fails the check.
	for _, content := range [][]byte{harness.GenerateContent(1000), harness.GenerateContent(photoSize + 1000)} {
		for header, expectedCode := range map[[2]string]string{
			{"Content-MD5", "AAAAAAAAAAAAAAAAAAAAAA=="}: "BadDigest", {"X-Amz-Checksum-Crc32", "AAAAAA=="}: "BadDigest",
			{"X-Amz-Content-Sha256", strings.Repeat("0", 64)}: "XAmzContentSHA256Mismatch",
		} {
			assert.Equal(t, expectedCode, g.sendSigned(t, http.MethodPut, path, content, header[:]...).Code, header)
		}
		put := g.startPut(t, path, int64(len(content)+1))
		put.sendBytes(t, content)
		require.NoError(t, put.CloseWrite())
		assert.Equal(t, "IncompleteBody", put.receiveReply(t).Code)
	}
	for header, expectedCode := range map[[2]string]string{
		{"Content-MD5", "short"}: "InvalidDigest", {"X-Amz-Content-Sha256", "other"}: "InvalidArgument", {"X-Amz-Meta-Name", "\xff"}: "InvalidArgument",
		{"X-Amz-Meta-Name", strings.Repeat("x", 2045)}: "MetadataTooLarge", {"X-Amz-Decoded-Content-Length", "1"}: "InvalidRequest",
	} {
		assert.Equal(t, expectedCode, g.sendSigned(t, http.MethodPut, path, []byte("x"), header[:]...).Code, header)
	}
	assert.Equal(t, "EntityTooLarge", g.startPut(t, path, 5<<30+1).receiveReply(t).Code)
	assert.Equal(t, "MaxMessageLengthExceeded", g.startPut(t, *bucket+"?cors=", 9*mebibyte).receiveReply(t).Code)

	sendChunks := func(body string) *reply {
		return g.sendSigned(t, http.MethodPut, path, []byte(body), "X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
			"X-Amz-Trailer", "x-amz-checksum-crc32", "X-Amz-Decoded-Content-Length", "5", "Content-Encoding", "aws-chunked")
	}
	trailer := fmt.Sprintf("0\r\nx-amz-checksum-crc32:%s\r\n\r\n", computeCRC32([]byte("hello")))
	for body, expectedCode := range map[string]string{
		"5\r\nHELLO\r\n" + trailer: "BadDigest", "5\r\nhello\r\n0\r\n\r\n": "MalformedTrailerError", "5\r\nhello\r\n": "IncompleteBody", "5\r\nhel": "IncompleteBody",
		"4\r\nhell\r\n" + trailer: "IncompleteBody", "6\r\nhello!\r\n" + trailer: "IncompleteBody", "-5\r\nhello\r\n" + trailer: "IncompleteBody",
	} {
		assert.Equal(t, expectedCode, sendChunks(body).Code, "%q", body)
	}
	g.requireContent(t, bucket, "key", original)
	require.Equal(t, http.StatusOK, sendChunks("2\r\nhe\r\n3\r\nllo\r\n"+trailer).status)
	stored := g.sendSigned(t, http.MethodGet, path, nil)
	assert.Equal(t, "hello", string(stored.body))
	assert.Empty(t, stored.header.Values("Content-Encoding"))
}

// bodyEditor is a transport that changes each request body after it has been signed.
type bodyEditor func([]byte)

func (edit bodyEditor) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	edit(body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	return new(http.Transport{DisableKeepAlives: true}).RoundTrip(request)
}

// testSignedChunks uses minio-go, which signs chunks over HTTP as the SDKs for Java and .NET do.
func testSignedChunks(t *testing.T, g *gateway) {
	bucket, content := g.createBucket(t), harness.GenerateContent(200_000)
	putChunks := func(key string, hasTrailer bool, edit bodyEditor) string {
		signer, err := minio.New(g.address, &minio.Options{
			Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, Transport: edit, TrailingHeaders: hasTrailer, MaxRetries: 1,
		})
		require.NoError(t, err)
		var options minio.PutObjectOptions
		if hasTrailer {
			options.Checksum = minio.ChecksumCRC32C
		}
		if _, err = signer.PutObject(t.Context(), *bucket, key, bytes.NewReader(content), int64(len(content)), options); err != nil {
			return cmp.Or(minio.ToErrorResponse(err).Code, err.Error())
		}
		return ""
	}
	for _, hasTrailer := range []bool{false, true} {
		assert.Equal(t, "SignatureDoesNotMatch", putChunks("changed", hasTrailer, func(body []byte) { body[100_000]++ }))
		assert.Equal(t, "SignatureDoesNotMatch", putChunks("changed", hasTrailer, func(body []byte) { body[len(body)-10]++ }))
		assert.Empty(t, putChunks("key", hasTrailer, func(body []byte) {
			assert.Equal(t, hasTrailer, bytes.Contains(body, []byte("x-amz-trailer-signature")))
		}))
		g.requireContent(t, bucket, "key", content)
	}
	assert.Equal(t, []string{"key"}, g.listKeys(t, bucket))
}

func testUnsupportedRequests(t *testing.T, g *gateway) {
	bucket := g.createBucket(t)
	original := g.putRandom(t, bucket, "key", 10)
	for _, request := range [][]string{
		{"PUT", "/key?acl="}, {"PUT", "/key?tagging="}, {"PUT", "/key?partNumber=1"}, {"PUT", "/key?renameObject="}, {"DELETE", "/key?tagging="},
		{"DELETE", "/key?versionId=1"}, {"GET", "/key?versionId=1"}, {"GET", "?versions="}, {"PUT", "?versioning="}, {"PUT", "?lifecycle="},
		{"DELETE", "?policy="}, {"PATCH", "/key"}, {"POST", "/key"},
		{"PUT", "/key", "X-Amz-Acl", "public-read"}, {"PUT", "/key", "X-Amz-Server-Side-Encryption", "AES256"}, {"PUT", "/key", "X-Amz-Tagging", "a=b"},
		{"PUT", "/key", "X-Amz-Storage-Class", "GLACIER"}, {"PUT", "/key", "X-Amz-Write-Offset-Bytes", "10"}, {"PUT", "/key", "Content-Range", "bytes 0-0/10"},
		{"PUT", "/key", "X-Amz-Checksum-Xxhash64", "AAAAAAAAAAA="}, {"DELETE", "/key", "If-Match", `"other"`},
	} {
		assert.Equal(t, "NotImplemented", g.sendSigned(t, request[0], *bucket+request[1], []byte("x"), request[2:]...).Code, request)
	}
	g.requireContent(t, bucket, "key", original)
}
