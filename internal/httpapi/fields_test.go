package httpapi

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// listDigestFields returns correct digest fields for content, as "Name: value".
func listDigestFields(content string) []string {
	md5Sum, sha256Sum := md5.Sum([]byte(content)), sha256.Sum256([]byte(content))
	md5Text, sha256Text := base64.StdEncoding.EncodeToString(md5Sum[:]), base64.StdEncoding.EncodeToString(sha256Sum[:])
	return []string{
		"Content-MD5: " + md5Text, "Content-Digest: unknown=:AA==:, sha-256=:" + sha256Text + ":",
		"Repr-Digest: md5=:" + md5Text + ":;parameter=1", "Digest: SHA-256=" + sha256Text + ",MD5=" + md5Text,
	}
}

// uploadWithField returns the status line of an upload of content, for each position that field can have.
func (f *fixture) uploadWithField(content, field string) (statusLines []string) {
	form := strings.Replace(encodeFilePart([]byte(content)), "\r\n\r\n", "\r\n"+field+"\r\n\r\n", 1) + finalBoundary
	for _, remainder := range []string{
		fmt.Sprintf("%s\r\nContent-Length: %d\r\n\r\n%s", field, len(content), content),
		fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n%s\r\n\r\n", len(content), content, field),
		fmt.Sprintf("Content-Type: %s\r\nContent-Length: %d\r\n\r\n%s", multipartType, len(form), form),
	} {
		statusLine, err := io.ReadAll(io.LimitReader(f.startUpload(remainder), 12))
		require.NoError(f.t, err)
		statusLines = append(statusLines, strings.TrimPrefix(string(statusLine), "HTTP/1.1 "))
	}
	return statusLines
}

func TestUploadFieldsAreHonoredOrRefused(t *testing.T) {
	f := startAPI(t, Config{})
	for _, field := range append(listDigestFields("other content"),
		"Content-Encoding: gzip", "content-encoding: identity, DEFLATE", "Content-Transfer-Encoding: base64", "Content-Range: bytes 0-6/100",
		"Content-Transfer-Encoding: quoted-printable", "Upload-Complete: ?0", "Content-MD5: 9a0364b9e99bb480dd25e1f0284c8555", "Content-Digest: unknown=:AA==:", "Content-Digest: sha-256",
	) {
		require.Equal(t, []string{"400", "400", "400"}, f.uploadWithField("content", field), field)
	}
	require.Empty(t, f.store.copyPhotos())
	for _, field := range append(listDigestFields("content"), "Content-Encoding: Identity", "Content-Transfer-Encoding: binary", "Upload-Complete: ?1") {
		require.Equal(t, []string{"201", "201", "201"}, f.uploadWithField("content", field), field)
	}
}

func TestDigestOfAMultipartRequestCoversItsWholeBody(t *testing.T) {
	f := startAPI(t, Config{})
	form := fieldPart + encodeFilePart([]byte("content")) + finalBoundary + "epilogue"
	upload := func(hashedText string) (statusLine string) {
		remainder := fmt.Sprintf("%s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s", listDigestFields(hashedText)[1], multipartType, len(form), form)
		received, err := io.ReadAll(io.LimitReader(f.startUpload(remainder), 12))
		require.NoError(t, err)
		return string(received)
	}
	require.Equal(t, "HTTP/1.1 400", upload("content"))
	require.Equal(t, "HTTP/1.1 201", upload(form))
}

func TestConditionalDeleteIsRefused(t *testing.T) {
	f := startAPI(t, Config{})
	location := f.uploadPhoto(bytes.NewReader(generatePNG(100)), "")
	f.sendRequest(http.MethodDelete, location, nil, "If-Match", `"other"`).requireError(t, 400, "invalid_argument")
	require.Len(t, f.sendRequest(http.MethodGet, location, nil).body, 100)
}
