package httpapi

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

const plainRequest = "GET /v1/photos/id HTTP/1.1\r\nHost: server\r\n\r\n"

func addField(field string) string {
	return strings.Replace(plainRequest, "\r\n\r\n", "\r\n"+field+"\r\n\r\n", 1)
}

func TestOnlyOneCompleteReadWithoutABodyIsPlain(t *testing.T) {
	for _, request := range []string{plainRequest, addField("connection: Keep-Alive"), addField("Range: bytes=0-1")} {
		require.True(t, isPlainRead([]byte(request)), "%q", request)
	}
	for _, request := range []string{
		"", plainRequest[:len(plainRequest)-1], plainRequest + "G", plainRequest + plainRequest,
		strings.Replace(plainRequest, "GET", "HEAD", 1), strings.Replace(plainRequest, "1.1", "1.0", 1), strings.Replace(plainRequest, "/v1/photos/id", "/healthz", 1),
		addField("content-length: 1"), addField("Transfer-Encoding : chunked"), addField("Connection: close"), addField("Origin: https://example.com"),
		addField("Accept: */*\nContent-Length: 1"), addField("Accept: */*\n\nGET / HTTP/1.1"),
	} {
		require.False(t, isPlainRead([]byte(request)), "%q", request)
	}
}

// overloadController offers far more reads than end, which report saturated CPUs, until the test ends.
func overloadController(t *testing.T, controller *admission.Controller) {
	var reads sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(reads.Wait)
	t.Cleanup(cancel)
	reads.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			for range 16 {
				reads.Go(func() {
					slot, _ := controller.AdmitAfter(ctx, admission.RoutedRead, admission.TargetDelay/2)
					time.AfterFunc(admission.TargetDelay/2, slot.Release)
				})
			}
		}
	})
}

func TestOverloadRefusesReadsBeforeTheHandlerAndKeepsTheConnection(t *testing.T) {
	controller := admission.New(admission.Config{})
	f := startAPI(t, Config{Admission: controller})
	overloadController(t, controller)
	socket, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	reader := bufio.NewReader(socket)
	sendBytes := func(request string) {
		_, err := io.WriteString(socket, request)
		require.NoError(t, err)
	}
	readResponse := func() result {
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return result{response.StatusCode, response.Header, body}
	}
	// The handler answers the invalid ID with 400.
	response := result{status: http.StatusBadRequest}
	for ; response.status == http.StatusBadRequest; response = readResponse() {
		sendBytes(plainRequest)
	}
	response.requireError(t, http.StatusServiceUnavailable, "overloaded")

	// The second segment looks like a request, but continues a field of one that net/http has started to buffer.
	sendBytes("GET /healthz HTTP/1.1\r\nHost: server\r\n\r\nGET /healthz HTTP/1.1\r\nAccept: ")
	require.Equal(t, http.StatusOK, readResponse().status)
	sendBytes(plainRequest)
	require.Equal(t, http.StatusOK, readResponse().status)
	require.Contains(t, string(f.sendRequest(http.MethodGet, "/metrics", nil).body), `bellstore_http_errors_total{code="overloaded",operation="read"} 1`)
}

func TestReadOfAVolumeWithoutARouteStaysOutOfTheQueueOfOtherReads(t *testing.T) {
	controller := admission.New(admission.Config{})
	f := startAPI(t, Config{Admission: controller})
	overloadController(t, controller)
	// The early filter leaves HEAD to the handler.
	getStatus := func(volume clustermap.VolumeID) int {
		return f.sendRequest(http.MethodHead, photosPath+"/"+photoid.ID{Volume: volume}.String(), nil).status
	}
	for refusalCount := 0; refusalCount < 10; {
		if getStatus(1) == http.StatusServiceUnavailable {
			refusalCount++
		}
		require.Equal(t, http.StatusNotFound, getStatus(2))
	}
}
