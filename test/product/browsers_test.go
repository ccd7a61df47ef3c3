package product_test

import (
	"bytes"
	"fmt"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func buildCrossOriginHeader(origin string, namesAndValues ...string) http.Header {
	header := http.Header{"Origin": {origin}, "Sec-Fetch-Site": {"cross-site"}}
	for index := 0; index < len(namesAndValues); index += 2 {
		header.Set(namesAndValues[index], namesAndValues[index+1])
	}
	return header
}

func TestCORSAndFileExtensionsOnServersAndThroughNginx(t *testing.T) {
	skipUnlessInstalled(t, "nginx")
	t.Parallel()
	const allowedOrigin, otherOrigin, allowOriginField = "https://photos.example", "https://other.example", "Access-Control-Allow-Origin"
	const content = "\x00\x00\x00\x18ftypheic\x00\x00\x00\x00mif1heic"
	// The first server allows one origin, the second all, and the others none.
	originLists := map[string]string{"server-00": allowedOrigin, "server-01": "*"}
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1, GetServerArguments: func(server *localcluster.Node) []string {
		return []string{"--cors-origins", originLists[server.Name()]}
	}})
	getServer := func(index int) *nginxProxy { return &nginxProxy{t: t, address: cluster.Servers()[index].Address} }
	server, proxy := getServer(0), startNginx(t, cluster.Servers()[0].Address)

	var form bytes.Buffer
	formWriter := multipart.NewWriter(&form)
	part, err := formWriter.CreateFormFile("file", "photo.heic")
	require.NoError(t, err)
	fmt.Fprint(part, content)
	require.NoError(t, formWriter.Close())
	header, _ := server.checkRequest(http.StatusCreated, http.MethodPost, "/v1/photos", buildCrossOriginHeader(allowedOrigin, "Content-Type", formWriter.FormDataContentType()), form.Bytes())
	assert.Contains(t, header.Get("Access-Control-Expose-Headers"), "Location")
	path := header.Get("Location")
	for index, expected := range []string{"", "*", ""} {
		getServer(index).checkRequest(http.StatusUnauthorized, http.MethodPost, "/v1/photos", buildCrossOriginHeader(otherOrigin), []byte(content))
		getServer(index).checkRequest(http.StatusUnauthorized, http.MethodDelete, path, buildCrossOriginHeader(otherOrigin), nil)
		header, _ := getServer(index).checkRequest(http.StatusOK, http.MethodGet, path, buildCrossOriginHeader(otherOrigin), nil)
		assert.Equal(t, expected, header.Get(allowOriginField))
	}
	header, _ = server.checkRequest(http.StatusOK, http.MethodGet, "/metrics", buildCrossOriginHeader(allowedOrigin), nil)
	assert.Empty(t, header.Get(allowOriginField))

	for _, target := range []*nginxProxy{server, proxy} {
		for _, suffix := range []string{"", ".jpg", ".HEIC?width=1"} {
			for origin, expected := range map[string]string{allowedOrigin: allowedOrigin, otherOrigin: ""} {
				header, body := target.checkRequest(http.StatusOK, http.MethodGet, path+suffix, buildCrossOriginHeader(origin), nil)
				assert.Equal(t, []string{content, "image/heic", expected}, []string{string(body), header.Get("Content-Type"), header.Get(allowOriginField)})
			}
		}
		preflight := buildCrossOriginHeader(allowedOrigin, "Access-Control-Request-Method", "GET", "Access-Control-Request-Headers", "authorization")
		header, _ := target.checkRequest(http.StatusNoContent, http.MethodOptions, path+".jpg", preflight, nil)
		assert.Equal(t, "authorization", strings.ToLower(header.Get("Access-Control-Allow-Headers")))
	}
	proxy.checkRequest(http.StatusOK, http.MethodGet, path+".png", buildCrossOriginHeader(allowedOrigin), nil)
	proxy.requireNoStoredCopy([]byte(content))
	server.checkRequest(http.StatusBadRequest, http.MethodGet, path+".", nil, nil)

	server.checkRequest(http.StatusNoContent, http.MethodDelete, path, buildCrossOriginHeader(allowedOrigin), nil)
	header, _ = proxy.checkRequest(http.StatusNotFound, http.MethodGet, path+".jpg", buildCrossOriginHeader(allowedOrigin), nil)
	assert.Equal(t, allowedOrigin, header.Get(allowOriginField))
}
