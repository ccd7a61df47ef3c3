package s3_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/test/harness"
)

type multipartUpload struct {
	t               testing.TB
	gateway         *gateway
	bucket, key, id *string
}

func (g *gateway) createUpload(t testing.TB, bucket *string, key string, checksumType types.ChecksumType) *multipartUpload {
	output, err := g.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: bucket, Key: &key, ContentType: new("video/mp4"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, ChecksumType: checksumType,
	})
	require.NoError(t, err)
	return &multipartUpload{t, g, bucket, &key, output.UploadId}
}

func (u *multipartUpload) uploadPart(number int32, content []byte) types.CompletedPart {
	output, err := u.gateway.UploadPart(u.t.Context(), &s3.UploadPartInput{Bucket: u.bucket, Key: u.key, UploadId: u.id, PartNumber: &number, Body: bytes.NewReader(content)})
	require.NoError(u.t, err)
	return types.CompletedPart{PartNumber: &number, ETag: output.ETag, ChecksumCRC32: output.ChecksumCRC32}
}

func (u *multipartUpload) complete(checksum *string, parts ...types.CompletedPart) (*s3.CompleteMultipartUploadOutput, error) {
	return u.gateway.CompleteMultipartUpload(u.t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: u.bucket, Key: u.key, UploadId: u.id, ChecksumCRC32: checksum, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
}

func (u *multipartUpload) formatPath() string { return *u.bucket + "/" + *u.key + "?uploadId=" + *u.id }

func testMultipart(t *testing.T, g *gateway) {
	ctx, bucket := t.Context(), g.createBucket(t)
	first, source := harness.GenerateContent(5*mebibyte), g.putRandom(t, bucket, "key", 1000)
	upload := g.createUpload(t, bucket, "key", types.ChecksumTypeFullObject)
	upload.uploadPart(1, []byte("replaced"))
	upload.uploadPart(2, []byte("unused"))
	firstPart := upload.uploadPart(1, first)
	copied, err := g.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: bucket, Key: upload.key, UploadId: upload.id, PartNumber: new(int32(7)), CopySource: new(*bucket + "/key"), CopySourceRange: new("bytes=100-199"),
	})
	require.NoError(t, err)
	var sizes []int64
	for pages := s3.NewListPartsPaginator(g, &s3.ListPartsInput{Bucket: bucket, Key: upload.key, UploadId: upload.id, MaxParts: new(int32(2))}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		require.NoError(t, err)
		for _, part := range page.Parts {
			sizes = append(sizes, *part.Size)
		}
	}
	assert.Equal(t, []int64{5 * mebibyte, 6, 100}, sizes)
	g.requireContent(t, bucket, "key", source)

	firstMD5, lastMD5 := md5.Sum(first), md5.Sum(source[100:200])
	for range 2 {
		completed, err := upload.complete(nil, firstPart, types.CompletedPart{PartNumber: new(int32(7)), ETag: copied.CopyPartResult.ETag})
		require.NoError(t, err)
		assert.Equal(t, fmt.Sprintf(`"%x-2"`, md5.Sum(slices.Concat(firstMD5[:], lastMD5[:]))), *completed.ETag)
		assert.Equal(t, computeCRC32(slices.Concat(first, source[100:200])), *completed.ChecksumCRC32)
	}
	g.requireContent(t, bucket, "key", slices.Concat(first, source[100:200]))
	lastPart := g.sendSigned(t, http.MethodGet, *bucket+"/key?partNumber=2", nil)
	assert.Equal(t, source[100:200], lastPart.body)
	assert.Equal(t, []string{"2", "video/mp4"}, []string{lastPart.header.Get("X-Amz-Mp-Parts-Count"), lastPart.header.Get("Content-Type")})
	assert.Equal(t, "NoSuchUpload", g.sendSigned(t, http.MethodDelete, upload.formatPath(), nil).Code)
}

func testMultipartErrors(t *testing.T, g *gateway) {
	bucket := g.createBucket(t)
	upload, laterUpload := g.createUpload(t, bucket, "key", ""), g.createUpload(t, bucket, "key", "")
	first, second := upload.uploadPart(1, []byte("first")), upload.uploadPart(2, []byte("second"))
	laterUpload.uploadPart(1, []byte("deleted with its bucket"))
	for expectedCode, parts := range map[string][]types.CompletedPart{
		"EntityTooSmall": {first, second}, "InvalidPartOrder": {second, first}, "MalformedXML": nil, "InvalidPart": {{PartNumber: first.PartNumber, ETag: second.ETag}},
	} {
		_, err := upload.complete(nil, parts...)
		requireCode(t, expectedCode, err)
	}
	_, err := upload.complete(new("AAAAAA=="), first)
	requireCode(t, "BadDigest", err)
	assert.Equal(t, "InvalidArgument", g.sendSigned(t, http.MethodPut, upload.formatPath()+"&partNumber=10001", []byte("x")).Code)
	assert.Equal(t, "NoSuchUpload", g.sendSigned(t, http.MethodPut, *bucket+"/other?partNumber=1&uploadId="+*upload.id, []byte("x")).Code)
	assert.Equal(t, "NoSuchUpload", g.sendSigned(t, http.MethodGet, *bucket+"/key?uploadId=%00", nil).Code)
	var ids []string
	for pages := s3.NewListMultipartUploadsPaginator(g, &s3.ListMultipartUploadsInput{Bucket: bucket, MaxUploads: new(int32(1))}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		ids = append(ids, *page.Uploads[0].UploadId)
	}
	assert.Equal(t, []string{*upload.id, *laterUpload.id}, ids)
	assert.Equal(t, http.StatusNoContent, g.sendSigned(t, http.MethodDelete, upload.formatPath(), nil).status)
	_, err = upload.complete(nil, first)
	requireCode(t, "NoSuchUpload", err)
	assert.Equal(t, http.StatusNoContent, g.sendSigned(t, http.MethodDelete, *bucket, nil).status)
}
