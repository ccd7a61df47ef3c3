package s3_test

import (
	"bytes"
	"errors"
	"maps"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/test/harness"
)

func testSignatures(t *testing.T, g *gateway) {
	bucket := g.createBucket(t)
	url := g.url + "/" + *bucket + "/key"
	for expectedCode, caller := range map[string]*s3.Client{"SignatureDoesNotMatch": g.newClient(accessKey, "wrong"), "InvalidAccessKeyId": g.newClient("unknown", secretKey)} {
		_, err := caller.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: new("key"), Body: strings.NewReader("x")})
		requireCode(t, expectedCode, err)
	}
	assert.Equal(t, "AccessDenied", g.send(t, newRequest(t, http.MethodPut, url, []byte("x"))).Code)
	for _, offset := range []time.Duration{-16 * time.Minute, 16 * time.Minute} {
		assert.Equal(t, "RequestTimeTooSkewed", g.send(t, signRequest(t, newRequest(t, http.MethodPut, url, []byte("x")), time.Now().Add(offset))).Code)
	}
	for name, change := range map[string]func(*http.Request){
		"path":   func(request *http.Request) { request.URL.Path += "2" },
		"query":  func(request *http.Request) { request.URL.RawQuery = "x-id=1" },
		"method": func(request *http.Request) { request.Method = http.MethodDelete },
		"header": func(request *http.Request) { request.Header.Set("X-Amz-Meta-Name", "changed") },
		"host":   func(request *http.Request) { request.Host = "localhost" },
	} {
		request := signRequest(t, newRequest(t, http.MethodPut, url, []byte("x"), "X-Amz-Meta-Name", "signed"), time.Now())
		change(request)
		assert.Equal(t, "SignatureDoesNotMatch", g.send(t, request).Code, name)
	}
	assert.Empty(t, g.listKeys(t, bucket))
}

func testRestrictions(t *testing.T, g *gateway) {
	ctx, bucket, tenantBucket := t.Context(), g.createBucket(t), new("tenant-bucket")
	content := g.putRandom(t, bucket, "key", 10)
	reader, tenant := &gateway{Client: g.newClient("reader", secretKey)}, &gateway{Client: g.newClient("tenant", secretKey)}
	reader.requireContent(t, bucket, "key", content)
	for _, caller := range []*gateway{reader, tenant} {
		requireCode(t, "AccessDenied", caller.tryPut(ctx, bucket, "key", nil))
		_, err := caller.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("key")}}}})
		requireCode(t, "AccessDenied", err)
		_, err = caller.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("another-bucket")})
		requireCode(t, "AccessDenied", err)
		assert.Equal(t, "AccessDenied", g.postForm(t, caller.presignForm(t, bucket, "key", time.Hour), []byte("x")).Code)
	}
	_, err := tenant.tryGet(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("key")})
	requireCode(t, "AccessDenied", err)
	_, err = tenant.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: tenantBucket})
	require.NoError(t, err)
	tenant.requireContent(t, tenantBucket, "own", tenant.putRandom(t, tenantBucket, "own", 10))
	_, err = tenant.CopyObject(ctx, &s3.CopyObjectInput{Bucket: tenantBucket, Key: new("copy"), CopySource: new(*bucket + "/key")})
	requireCode(t, "AccessDenied", err)
	listed, err := tenant.ListBuckets(ctx, &s3.ListBucketsInput{})
	require.NoError(t, err)
	require.Len(t, listed.Buckets, 1)
	g.requireContent(t, bucket, "key", content)
}

func newPresignedRequest(t testing.TB, presigned *v4.PresignedHTTPRequest, body []byte) *http.Request {
	request := newRequest(t, presigned.Method, presigned.URL, body)
	request.Header = presigned.SignedHeader.Clone()
	return request
}

func testPresignedURLs(t *testing.T, g *gateway) {
	ctx, bucket, presigner, content := t.Context(), g.createBucket(t), s3.NewPresignClient(g.Client), harness.GenerateContent(100)
	put, err := presigner.PresignPutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new("a b+c"), ContentLength: new(int64(100)), ContentType: new("image/png")})
	require.NoError(t, err)
	assert.Equal(t, "SignatureDoesNotMatch", g.send(t, newPresignedRequest(t, put, make([]byte, 101))).Code)
	for name, expectedCode := range map[string]string{"Content-Type": "SignatureDoesNotMatch", "X-Amz-Copy-Source": "AccessDenied"} {
		request := newPresignedRequest(t, put, content)
		request.Header.Set(name, *bucket+"/other")
		assert.Equal(t, expectedCode, g.send(t, request).Code)
	}
	assert.Empty(t, g.listKeys(t, bucket))
	assert.Equal(t, http.StatusOK, g.send(t, newPresignedRequest(t, put, content)).status)

	presignGet := func(lifetime time.Duration) string {
		get, err := presigner.PresignGetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("a b+c")}, s3.WithPresignExpires(lifetime))
		require.NoError(t, err)
		return get.URL
	}
	assert.Equal(t, content, g.send(t, newRequest(t, http.MethodGet, presignGet(time.Hour), nil)).body)
	assert.Equal(t, "SignatureDoesNotMatch", g.send(t, newRequest(t, http.MethodDelete, presignGet(time.Hour), nil)).Code)
	assert.Equal(t, "AuthorizationQueryParametersError", g.send(t, newRequest(t, http.MethodGet, presignGet(8*24*time.Hour), nil)).Code)
	expired := presignGet(time.Second)
	time.Sleep(time.Second)
	assert.Equal(t, "AccessDenied", g.send(t, newRequest(t, http.MethodGet, expired, nil)).Code)
	assert.Equal(t, "SignatureDoesNotMatch", g.send(t, newRequest(t, http.MethodGet, strings.Replace(expired, "Expires=1&", "Expires=100&", 1), nil)).Code)
}

func (g *gateway) presignForm(t testing.TB, bucket *string, key string, lifetime time.Duration, conditions ...any) *s3.PresignedPostRequest {
	form, err := s3.NewPresignClient(g.Client).PresignPostObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key}, func(options *s3.PresignPostOptions) {
		options.Expires, options.Conditions = lifetime, conditions
	})
	require.NoError(t, err)
	return form
}

// encodeForm takes pairs of names and values that add to the fields of form, or replace them.
func encodeForm(t testing.TB, form *s3.PresignedPostRequest, file []byte, changes ...string) (contentType string, body []byte) {
	fields := maps.Clone(form.Values)
	for position := 0; position < len(changes); position += 2 {
		fields[changes[position]] = changes[position+1]
	}
	var encoded bytes.Buffer
	writer := multipart.NewWriter(&encoded)
	for name, value := range fields {
		require.NoError(t, writer.WriteField(name, value))
	}
	part, err := writer.CreateFormFile("file", "cat.png")
	require.NoError(t, err)
	_, err = part.Write(file)
	require.NoError(t, errors.Join(err, writer.Close()))
	return writer.FormDataContentType(), encoded.Bytes()
}

func (g *gateway) postForm(t testing.TB, form *s3.PresignedPostRequest, file []byte, changes ...string) *reply {
	contentType, body := encodeForm(t, form, file, changes...)
	return g.send(t, newRequest(t, http.MethodPost, form.URL, body, "Content-Type", contentType))
}

func testForms(t *testing.T, g *gateway) {
	bucket, content := g.createBucket(t), harness.GenerateContent(100_000)
	conditions := []any{[]any{"starts-with", "$key", "user/"}, []any{"starts-with", "$Content-Type", "image/"}, []any{"content-length-range", 10, len(content)}}
	form, expiredForm := g.presignForm(t, bucket, "user/${filename}", time.Hour, conditions...), g.presignForm(t, bucket, "user/a", -time.Minute, conditions...)
	form.Values["Content-Type"], expiredForm.Values["Content-Type"] = "image/png", "image/png"
	assert.Equal(t, "AccessDenied", g.postForm(t, expiredForm, content).Code)
	assert.Equal(t, "EntityTooSmall", g.postForm(t, form, content[:9]).Code)
	assert.Equal(t, "EntityTooLarge", g.postForm(t, form, append(content, 0)).Code)
	for _, changes := range [][]string{{"key", "admin/a"}, {"Content-Type", "text/html"}, {"Content-Type", "image/png, text/html"}, {"x-amz-meta-extra", "1"}, {"policy", ""}} {
		assert.Equal(t, "AccessDenied", g.postForm(t, form, content, changes...).Code, changes)
	}
	assert.Equal(t, "SignatureDoesNotMatch", g.postForm(t, form, content, "policy", expiredForm.Values["policy"]).Code)
	assert.Equal(t, "MalformedPOSTRequest", g.postForm(t, form, content, "x-ignore-padding", strings.Repeat("x", 70_000)).Code)
	assert.Equal(t, "BadDigest", g.postForm(t, form, content, "x-amz-checksum-crc32", "AAAAAA==").Code)
	contentType, body := encodeForm(t, form, content)
	assert.Equal(t, "IncompleteBody", g.send(t, newRequest(t, http.MethodPost, form.URL, body[:len(body)-1000], "Content-Type", contentType)).Code)
	assert.Equal(t, "AccessDenied", g.send(t, newRequest(t, http.MethodPost, g.url+"/"+*g.createBucket(t), body, "Content-Type", contentType)).Code)
	assert.Empty(t, g.listKeys(t, bucket))

	assert.Equal(t, http.StatusNoContent, g.postForm(t, form, content).status)
	stored := g.sendSigned(t, http.MethodGet, *bucket+"/user/cat.png", nil)
	assert.True(t, bytes.Equal(content, stored.body))
	assert.Equal(t, "image/png", stored.header.Get("Content-Type"))
	form = g.presignForm(t, bucket, "b", time.Hour, map[string]string{"success_action_redirect": "https://example.com/done?a=1"})
	redirect := g.postForm(t, form, nil, "success_action_redirect", "https://example.com/done?a=1")
	assert.Equal(t, "https://example.com/done?a=1&bucket="+*bucket+"&key=b&etag=%22d41d8cd98f00b204e9800998ecf8427e%22", redirect.header.Get("Location"))
}

func (g *gateway) allowOrigin(t testing.TB, bucket *string, origin string) {
	_, err := g.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: bucket, CORSConfiguration: &types.CORSConfiguration{CORSRules: []types.CORSRule{{
		AllowedOrigins: []string{origin}, AllowedMethods: []string{"GET", "PUT", "POST"}, AllowedHeaders: []string{"content-*"}, ExposeHeaders: []string{"ETag"},
	}}}})
	require.NoError(t, err)
}

func testCORS(t *testing.T, g *gateway) {
	const origin = "https://www.example.com"
	bucket := g.createBucket(t)
	sendPreflight := func(origin, method, headers string) *reply {
		return g.send(t, newRequest(t, http.MethodOptions, g.url+"/"+*bucket+"/key", nil,
			"Origin", origin, "Access-Control-Request-Method", method, "Access-Control-Request-Headers", headers))
	}
	g.allowOrigin(t, bucket, "https://*.example.com")
	configuration, err := g.GetBucketCors(t.Context(), &s3.GetBucketCorsInput{Bucket: bucket})
	require.NoError(t, err)
	assert.Equal(t, []string{"https://*.example.com"}, configuration.CORSRules[0].AllowedOrigins)
	assert.Equal(t, origin, sendPreflight(origin, "PUT", "Content-Type").header.Get("Access-Control-Allow-Origin"))
	for _, refused := range [][3]string{{"https://example.org", "PUT", ""}, {origin, "DELETE", ""}, {origin, "PUT", "content-type, x-other"}} {
		assert.Equal(t, http.StatusForbidden, sendPreflight(refused[0], refused[1], refused[2]).status, refused)
	}
	assert.Equal(t, "ETag", g.sendSigned(t, http.MethodGet, *bucket+"/absent", nil, "Origin", origin).header.Get("Access-Control-Expose-Headers"))
	assert.Equal(t, http.StatusNoContent, g.sendSigned(t, http.MethodDelete, *bucket+"?cors=", nil).status)
	assert.Equal(t, "NoSuchCORSConfiguration", g.sendSigned(t, http.MethodGet, *bucket+"?cors=", nil).Code)
	assert.Equal(t, http.StatusForbidden, sendPreflight(origin, "PUT", "").status)
}
