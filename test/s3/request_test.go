package s3_test

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
)

// reply is a response with its body, and with the code of its error document.
type reply struct {
	status int
	header http.Header
	body   []byte
	Code   string
}

func newRequest(t testing.TB, method, url string, body []byte, headers ...string) *http.Request {
	request, err := http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(body))
	require.NoError(t, err)
	for position := 0; position < len(headers); position += 2 {
		request.Header.Add(headers[position], headers[position+1])
	}
	return request
}

func signRequest(t testing.TB, request *http.Request, signingTime time.Time) *http.Request {
	payloadHash := cmp.Or(request.Header.Get("X-Amz-Content-Sha256"), "UNSIGNED-PAYLOAD")
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	require.NoError(t, signer.SignHTTP(t.Context(), aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, request, payloadHash, "s3", region, signingTime))
	return request
}

func readReply(t testing.TB, response *http.Response) *reply {
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	result := &reply{status: response.StatusCode, header: response.Header, body: body}
	if response.StatusCode >= http.StatusBadRequest && len(body) > 0 {
		require.NoError(t, xml.Unmarshal(body, result), "%s", body)
	}
	return result
}

func (g *gateway) send(t testing.TB, request *http.Request) *reply {
	response, err := g.httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return readReply(t, response)
}

// sendSigned takes pairs of header names and values.
func (g *gateway) sendSigned(t testing.TB, method, path string, body []byte, headers ...string) *reply {
	return g.send(t, signRequest(t, newRequest(t, method, g.url+"/"+path, body, headers...), time.Now()))
}

// openPut is a PUT whose body the test sends itself.
type openPut struct{ *net.TCPConn }

func (g *gateway) startPut(t testing.TB, path string, declaredSize int64, headers ...string) openPut {
	return g.startRequest(t, http.MethodPut, path, declaredSize, headers...)
}

func (g *gateway) startRequest(t testing.TB, method, path string, declaredSize int64, headers ...string) openPut {
	request := signRequest(t, newRequest(t, method, g.url+"/"+path, nil, headers...), time.Now())
	connection, err := net.Dial("tcp", g.address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	fmt.Fprintf(connection, "%s /%s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", method, path, g.address, declaredSize)
	require.NoError(t, request.Header.Write(connection))
	put := openPut{connection.(*net.TCPConn)}
	put.sendBytes(t, []byte("\r\n"))
	return put
}

func (p openPut) sendBytes(t testing.TB, content []byte) {
	_, err := p.Write(content)
	require.NoError(t, err)
}

func (p openPut) receiveReply(t testing.TB) *reply {
	response, err := http.ReadResponse(bufio.NewReader(p), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return readReply(t, response)
}
