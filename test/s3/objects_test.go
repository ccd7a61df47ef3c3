package s3_test

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/objectstore"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func computeETag(content []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(content)) }

func testBuckets(t *testing.T, g *gateway) {
	ctx, bucket := t.Context(), g.createBucket(t)
	content := g.putRandom(t, bucket, "key", 10)
	_, err := g.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	g.requireContent(t, bucket, "key", content)
	location, err := g.GetBucketLocation(ctx, &s3.GetBucketLocationInput{Bucket: bucket})
	require.NoError(t, err)
	assert.Empty(t, location.LocationConstraint)

	virtualRequest := newRequest(t, http.MethodGet, g.url+"/key", nil)
	virtualRequest.Host = *bucket + ".localhost:9000"
	assert.Equal(t, content, g.send(t, signRequest(t, virtualRequest, time.Now())).body)

	otherBucket := g.createBucket(t)
	var names []string
	for pages := s3.NewListBucketsPaginator(g, &s3.ListBucketsInput{MaxBuckets: new(int32(1))}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		require.NoError(t, err)
		require.Len(t, page.Buckets, 1)
		names = append(names, *page.Buckets[0].Name)
	}
	assert.Subset(t, names, []string{*bucket, *otherBucket})
	assert.IsIncreasing(t, names)

	assert.Equal(t, "BucketNotEmpty", g.sendSigned(t, http.MethodDelete, *bucket, nil).Code)
	assert.Equal(t, http.StatusNoContent, g.sendSigned(t, http.MethodDelete, *bucket+"/key", nil).status)
	assert.Equal(t, http.StatusNoContent, g.sendSigned(t, http.MethodDelete, *bucket, nil).status)
	assert.Equal(t, http.StatusNotFound, g.sendSigned(t, http.MethodHead, *bucket, nil).status)
	for _, request := range []string{"GET ", "DELETE ", "GET /key", "PUT /key", "DELETE /key", "POST /key?uploads=", "GET ?uploads="} {
		method, suffix, _ := strings.Cut(request, " ")
		assert.Equal(t, "NoSuchBucket", g.sendSigned(t, method, *bucket+suffix, nil).Code, request)
	}
	for _, name := range []string{"ab", "Upper", "a..b", "-ab", "a_b", "192.168.0.1", strings.Repeat("a", 64)} {
		assert.Equal(t, "InvalidBucketName", g.sendSigned(t, http.MethodPut, name, nil).Code, name)
	}
}

func testObjects(t *testing.T, g *gateway) {
	ctx, bucket := t.Context(), g.createBucket(t)
	for _, size := range []int{1, 300_000, photoSize, photoSize + 1, 0} {
		g.requireContent(t, bucket, "sized", g.putRandom(t, bucket, "sized", size))
	}
	content := harness.GenerateContent(1000)
	put, err := g.PutObject(ctx, &s3.PutObjectInput{
		Bucket: bucket, Key: new("photo"), Body: bytes.NewReader(content), ContentType: new("image/jpeg"), CacheControl: new("max-age=60"),
		ContentDisposition: new(`attachment; filename="é  1.jpg"`), ContentEncoding: new("gzip"), Metadata: map[string]string{"Camera": "X 100", "empty": ""},
	})
	require.NoError(t, err)
	assert.Equal(t, computeETag(content), *put.ETag)
	head, err := g.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: new("photo"), ChecksumMode: types.ChecksumModeEnabled})
	require.NoError(t, err)
	assert.Equal(t, []any{int64(1000), *put.ETag, *put.ChecksumCRC32, "image/jpeg", "max-age=60", `attachment; filename="é  1.jpg"`, "gzip"},
		[]any{*head.ContentLength, *head.ETag, *head.ChecksumCRC32, *head.ContentType, *head.CacheControl, *head.ContentDisposition, *head.ContentEncoding})
	assert.Equal(t, map[string]string{"camera": "X 100", "empty": ""}, head.Metadata)
	assert.WithinDuration(t, time.Now(), *head.LastModified, time.Minute)
	assert.Equal(t, "text/plain", g.sendSigned(t, http.MethodGet, *bucket+"/photo?response-content-type=text%2Fplain", nil).header.Get("Content-Type"))
	assert.Equal(t, "InvalidArgument", g.sendSigned(t, http.MethodGet, *bucket+"/photo?response-content-type=a%0D%0Ab", nil).Code)
	for range 2 {
		assert.Equal(t, http.StatusNoContent, g.sendSigned(t, http.MethodDelete, *bucket+"/photo", nil).status)
		assert.Equal(t, "NoSuchKey", g.sendSigned(t, http.MethodGet, *bucket+"/photo", nil).Code)
	}
}

func testRanges(t *testing.T, g *gateway) {
	const size = photoSize + 100
	bucket := g.createBucket(t)
	content := g.putRandom(t, bucket, "key", size)
	for header, expected := range map[string][2]int{
		"bytes=0-0": {0, 1}, "bytes=-5": {size - 5, size}, "bytes=8388600-8388620": {8388600, 8388621}, "bytes=8388608-": {photoSize, size},
		"bytes=8388700-99999999999999999999": {8388700, size}, "bytes=-99999999": {0, size},
	} {
		result := g.sendSigned(t, http.MethodGet, *bucket+"/key", nil, "Range", header)
		assert.Equal(t, http.StatusPartialContent, result.status, header)
		assert.Equal(t, fmt.Sprintf("bytes %d-%d/%d", expected[0], expected[1]-1, size), result.header.Get("Content-Range"))
		assert.True(t, bytes.Equal(content[expected[0]:expected[1]], result.body), header)
	}
	for _, headers := range [][]string{{"Range", "bytes=5-1"}, {"Range", "bytes=0-1,3-4"}, {"Range", "bytes=0-1", "If-Range", `"other"`}} {
		assert.Equal(t, http.StatusOK, g.sendSigned(t, http.MethodHead, *bucket+"/key", nil, headers...).status, headers)
	}
	for _, header := range []string{fmt.Sprintf("bytes=%d-", size), "bytes=-0"} {
		assert.Equal(t, "InvalidRange", g.sendSigned(t, http.MethodGet, *bucket+"/key", nil, "Range", header).Code, header)
	}
}

func testReadConditions(t *testing.T, g *gateway) {
	bucket := g.createBucket(t)
	etag := computeETag(g.putRandom(t, bucket, "key", 10))
	past, modified := "Sat, 01 Jan 2000 00:00:00 GMT", g.sendSigned(t, http.MethodHead, *bucket+"/key", nil).header.Get("Last-Modified")
	for expectedStatus, cases := range map[int][][]string{
		http.StatusOK: {{"If-Match", `"a", ` + etag}, {"If-None-Match", `"a"`, "If-Modified-Since", modified}, {"If-Modified-Since", past},
			{"If-Unmodified-Since", modified}, {"If-Match", "*", "If-Unmodified-Since", past}},
		http.StatusNotModified:        {{"If-None-Match", "W/" + etag}, {"If-None-Match", "*"}, {"If-Modified-Since", modified}},
		http.StatusPreconditionFailed: {{"If-Match", `"a"`}, {"If-Unmodified-Since", past}},
	} {
		for _, headers := range cases {
			assert.Equal(t, expectedStatus, g.sendSigned(t, http.MethodGet, *bucket+"/key", nil, headers...).status, headers)
		}
	}
}

func testWriteConditions(t *testing.T, g *gateway) {
	bucket := g.createBucket(t)
	statuses := make([]int, 16)
	var puts sync.WaitGroup
	for position := range statuses {
		puts.Go(func() {
			statuses[position] = g.sendSigned(t, http.MethodPut, *bucket+"/key", []byte{byte(position)}, "If-None-Match", "*").status
		})
	}
	puts.Wait()
	winner := []byte{byte(slices.Index(statuses, http.StatusOK))}
	assert.ElementsMatch(t, append(slices.Repeat([]int{http.StatusPreconditionFailed}, 15), http.StatusOK), statuses)
	assert.Equal(t, "PreconditionFailed", g.sendSigned(t, http.MethodPut, *bucket+"/key", []byte("new"), "If-Match", `"other"`).Code)
	g.requireContent(t, bucket, "key", winner)
	assert.Equal(t, "NoSuchKey", g.sendSigned(t, http.MethodPut, *bucket+"/absent", []byte("new"), "If-Match", "*").Code)
	assert.Equal(t, http.StatusOK, g.sendSigned(t, http.MethodPut, *bucket+"/key", []byte("new"), "If-Match", computeETag(winner)).status)
	g.requireContent(t, bucket, "key", []byte("new"))
}

func testCopies(t *testing.T, g *gateway) {
	bucket, otherBucket, content := g.createBucket(t), g.createBucket(t), harness.GenerateContent(1000)
	source, target := *bucket+"/a%20b%2B", *otherBucket+"/copy"
	g.sendSigned(t, http.MethodPut, source, content, "X-Amz-Meta-Name", "original")
	copied, err := g.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: otherBucket, Key: new("copy"), CopySource: &source})
	require.NoError(t, err)
	assert.Equal(t, computeETag(content), *copied.CopyObjectResult.ETag)
	assert.Equal(t, "PreconditionFailed", g.sendSigned(t, http.MethodPut, target, nil, "X-Amz-Copy-Source", source, "X-Amz-Copy-Source-If-None-Match", computeETag(content)).Code)
	g.sendSigned(t, http.MethodDelete, source, nil)
	assert.Equal(t, "NoSuchKey", g.sendSigned(t, http.MethodPut, target, nil, "X-Amz-Copy-Source", source).Code)
	assert.Equal(t, "InvalidRequest", g.sendSigned(t, http.MethodPut, target, nil, "X-Amz-Copy-Source", target).Code)
	assert.Equal(t, "original", g.sendSigned(t, http.MethodGet, target, nil).header.Get("X-Amz-Meta-Name"))
	g.sendSigned(t, http.MethodPut, target, nil, "X-Amz-Copy-Source", "/"+target, "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Name", "replaced")
	assert.Equal(t, "replaced", g.sendSigned(t, http.MethodGet, target, nil).header.Get("X-Amz-Meta-Name"))
	g.requireContent(t, otherBucket, "copy", content)
}

func testBatchDeletes(t *testing.T, g *gateway) {
	bucket := g.createBucket(t)
	for _, key := range []string{"a", " a", "b&<\n", "kept"} {
		g.putRandom(t, bucket, key, 10)
	}
	deleteObjects := func(objects ...types.ObjectIdentifier) (*s3.DeleteObjectsOutput, error) {
		return g.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: objects}})
	}
	_, err := deleteObjects(slices.Repeat([]types.ObjectIdentifier{{Key: new("kept")}}, 1001)...)
	requireCode(t, "MalformedXML", err)
	_, err = deleteObjects(types.ObjectIdentifier{Key: new("kept"), VersionId: new("1")})
	requireCode(t, "NotImplemented", err)
	output, err := deleteObjects([]types.ObjectIdentifier{{Key: new(" a")}, {Key: new("b&<\n")}, {Key: new("absent")}, {Key: new(" a")}}...)
	require.NoError(t, err)
	assert.Len(t, output.Deleted, 4)
	assert.Equal(t, []string{"a", "kept"}, g.listKeys(t, bucket))
}

func testOddKeys(t *testing.T, g *gateway) {
	bucket := g.createBucket(t)
	keys := []string{
		"a", "A", "a/", "a//b", "a/b", "/a", "../a", "a/../b", ".", "..", "a/./b", " ", "a b", "a+b", "a%20b", "a%", "a?b=c&d#e", "a\\b", "a;b", "'\"<>&",
		"a\x00b", "a\x00", "\x01", "a\r\nb", "\u00e9", "e\u0301", "\U0001F4F7", "\uFFFD", "\uFFFF", "~*$", strings.Repeat("é", 512),
	}
	for _, key := range keys {
		require.NoError(t, g.tryPut(t.Context(), bucket, key, []byte(key)), "%q", key)
	}
	for _, key := range keys {
		g.requireContent(t, bucket, key, []byte(key))
	}
	assert.Equal(t, slices.Sorted(slices.Values(keys)), g.listKeys(t, bucket))
	assert.Contains(t, string(g.sendSigned(t, http.MethodGet, *bucket+"?prefix=%01", nil).body), "<Key>&#x1;</Key>")
	for key, expectedCode := range map[string]string{strings.Repeat("k", 1025): "KeyTooLongError", "a\xff": "InvalidURI"} {
		assert.Equal(t, expectedCode, g.sendSigned(t, http.MethodPut, *bucket+"/"+httpbinding.EscapePath(key, false), []byte("x")).Code)
	}
}

func testListings(t *testing.T, g *gateway) {
	bucket := g.createBucket(t)
	for _, key := range []string{"p/a", "p/b/1", "p/b/2", "p/b0", "p/c/1", "p/d", "o", "q"} {
		g.putRandom(t, bucket, key, len(key))
	}
	describePage := func(objects []types.Object, prefixes []types.CommonPrefix) (names []string) {
		for _, object := range objects {
			names = append(names, fmt.Sprint(*object.Key, ":", *object.Size))
		}
		for _, prefix := range prefixes {
			names = append(names, *prefix.Prefix)
		}
		return names
	}
	var pagesV1, pagesV2 [][]string
	for input, isTruncated := (&s3.ListObjectsInput{Bucket: bucket, Prefix: new("p/"), Delimiter: new("/"), MaxKeys: new(int32(2))}), true; isTruncated; {
		page, err := g.ListObjects(t.Context(), input)
		require.NoError(t, err)
		pagesV1, input.Marker, isTruncated = append(pagesV1, describePage(page.Contents, page.CommonPrefixes)), page.NextMarker, *page.IsTruncated
	}
	for pages := s3.NewListObjectsV2Paginator(g, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: new("p/"), Delimiter: new("/"), MaxKeys: new(int32(2)), StartAfter: new("p")}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		pagesV2 = append(pagesV2, describePage(page.Contents, page.CommonPrefixes))
	}
	expected := [][]string{{"p/a:3", "p/b/"}, {"p/b0:4", "p/c/"}, {"p/d:3"}}
	assert.Equal(t, expected, pagesV1)
	assert.Equal(t, expected, pagesV2)
	for _, query := range []string{"max-keys=-1", "max-keys=x", "encoding-type=xml", "list-type=3", "continuation-token=%21&list-type=2", "prefix=%FF"} {
		assert.Equal(t, "InvalidArgument", g.sendSigned(t, http.MethodGet, *bucket+"?"+query, nil).Code, query)
	}
}

// testReadDuringOverwrite has the gateway replace an object, and delete its photo, between a read's lookup and its fetch.
func testReadDuringOverwrite(t *testing.T, g *gateway) {
	bucket := g.createBucket(t)
	store := objectstore.Store{Index: g.openIndex(t), Client: g.cluster.Client, Admission: admission.New(admission.Config{})}
	g.putRandom(t, bucket, "key", 10)
	var replacement, received []byte
	require.NoError(t, store.ReadObject(t.Context(), index.Name{Bucket: *bucket, Key: "key"}, func(content *index.Content) (objectstore.Range, error) {
		if replacement == nil {
			replacement = g.putRandom(t, bucket, "key", 20)
			require.Eventually(t, func() bool {
				_, err := store.Client.GetMetadata(t.Context(), content.Photos[0].ID)
				return errors.Is(err, client.ErrNotFound)
			}, harness.Timeout, 20*time.Millisecond)
			// Until a delete is acknowledged, another server may still return the photo.
			require.NoError(t, store.Client.Delete(t.Context(), content.Photos[0].ID))
		}
		return objectstore.Range{End: content.Size}, nil
	}, func(chunk []byte, _ *admission.Reservation) error {
		received = append(received, chunk...)
		return nil
	}))
	assert.Equal(t, replacement, received)
}

// startSlowRead overwrites an object of several photos during its download, which then stalls for longer than the grace period.
func startSlowRead(t *testing.T, g *gateway) (waitForResult func()) {
	bucket := g.createBucket(t)
	original := g.putRandom(t, bucket, "key", 2*photoSize+1)
	output, err := g.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: new("key")})
	require.NoError(t, err)
	g.putRandom(t, bucket, "key", 1)
	var reads sync.WaitGroup
	reads.Go(func() {
		defer output.Body.Close()
		time.Sleep(index.ReadGracePeriod + 3*time.Second)
		content, err := io.ReadAll(output.Body)
		assert.NoError(t, err)
		assert.True(t, bytes.Equal(original, content))
	})
	t.Cleanup(reads.Wait)
	return reads.Wait
}

func testMetrics(t *testing.T, g *gateway) {
	assert.Equal(t, "NoSuchBucket", g.sendSigned(t, http.MethodGet, "metrics", nil).Code)
	metrics := string(g.send(t, newRequest(t, http.MethodGet, g.url+"/metrics", nil)).body)
	assert.Contains(t, metrics, `bellstore_s3_request_duration_seconds_count{operation="ListObjects",status="404"}`)
	assert.Contains(t, metrics, `bellstore_s3_backend_reachable{backend="index"} 1`)
	alerts, err := os.ReadFile("../../deploy/prometheus/s3-alerts.yml")
	require.NoError(t, err)
	metricNames := regexp.MustCompile(`bellstore_\w+`).FindAllString(string(alerts), -1)
	assert.NotEmpty(t, metricNames)
	for _, name := range metricNames {
		assert.Regexp(t, `(?m)^`+name+`[{ ]`, metrics)
	}
}
