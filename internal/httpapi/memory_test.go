package httpapi

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// stalledWriter is the response of a client that reads nothing until unblocked is closed.
type stalledWriter struct {
	*httptest.ResponseRecorder
	onWrite   func(content []byte)
	unblocked <-chan struct{}
}

func (w stalledWriter) Write(content []byte) (int, error) {
	w.onWrite(content)
	<-w.unblocked
	return len(content), nil
}

func TestUnreadScrapesBlockNoOtherScrape(t *testing.T) {
	registry, unblocked := prometheus.NewRegistry(), make(chan struct{})
	defer close(unblocked)
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "test_total"})
	registry.MustRegister(counter)
	mux := NewMux(registry, nil)
	var stalled sync.WaitGroup
	for range 64 {
		stalled.Add(1)
		markStalled := sync.OnceFunc(stalled.Done)
		go mux.ServeHTTP(stalledWriter{httptest.NewRecorder(), func([]byte) { markStalled() }, unblocked}, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	}
	stalled.Wait()
	counter.Inc()
	recorder := httptest.NewRecorder()
	mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	require.Equal(t, http.StatusOK, recorder.Code)
	require.Contains(t, recorder.Body.String(), "\ntest_total 1\n")
}

func TestRangeIsSentFromThePhotoWithoutACopy(t *testing.T) {
	content, unblocked, request := generatePNG(100_000), make(chan struct{}), httptest.NewRequest(http.MethodGet, "/", nil)
	close(unblocked)
	request.Header.Set("Range", "bytes=10-")
	var written []byte
	writer := stalledWriter{httptest.NewRecorder(), func(chunk []byte) { written = chunk }, unblocked}
	new(photoAPI).writePhoto(writer, request, needle.Header{ContentSize: uint32(len(content))}, content)
	require.Len(t, written, len(content)-10)
	require.Same(t, &content[10], &written[0])
}

const formStart = "--x\r\nContent-Disposition: form-data; name=\"file\"; filename=\"a.jpg\"\r\n"

func TestStalledBodyIsChargedForWhatItsParserHolds(t *testing.T) {
	const paddingSize = 30_000
	for _, test := range []struct {
		path, body string
		minCharge  int64
	}{
		{photosPath, formStart + "X-Padding: " + strings.Repeat("a", paddingSize), formCharge + 4*paddingSize},
		{deletesPath, `{"ids":[` + strings.Repeat(`"",`, maxDeletesBodySize/4), 8 * maxDeletesBodySize},
	} {
		controller := admission.New(admission.Config{})
		socket, err := net.Dial("tcp", startAPI(t, Config{Admission: controller}).address)
		require.NoError(t, err)
		_, err = fmt.Fprintf(socket, "POST %s HTTP/1.1\r\nHost: server\r\nContent-Type: multipart/form-data; boundary=x\r\nContent-Length: %d\r\n\r\n%s",
			test.path, len(test.body)+100, test.body)
		require.NoError(t, err)
		require.Eventually(t, func() bool { return controller.GetConnectionMemory().GetUsedSize() >= test.minCharge }, 10*time.Second, time.Millisecond, test.path)
		require.NoError(t, socket.Close())
	}
}

func TestSlowFormIsChargedLittleAndGets503IfItIsEvicted(t *testing.T) {
	// This limit holds one such request, which needs over the protected half of it.
	controller := admission.New(admission.Config{MemoryLimit: 160 << 10})
	f, memory := startAPI(t, Config{Admission: controller}), controller.GetConnectionMemory()
	initialLimit := memory.GetLimit()
	socket := f.startUpload("Content-Type: multipart/form-data; boundary=x\r\nContent-Length: 100000\r\n\r\n" + formStart + "\r\n" + strings.Repeat("a", 5000))
	// The limit falls once the file has a buffer.
	require.Eventually(t, func() bool { return memory.GetLimit() < initialLimit }, 10*time.Second, time.Millisecond)
	require.Less(t, memory.GetUsedSize(), int64(144<<10))

	// The next connection finds the memory exhausted.
	memory.AddSize(initialLimit)
	other, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	defer other.Close()
	statusLine, err := io.ReadAll(io.LimitReader(socket, 12))
	require.NoError(t, err)
	require.Equal(t, "HTTP/1.1 503", string(statusLine))
}

func TestLargePartHeaderIsRefusedAndALargeFieldIsNot(t *testing.T) {
	f, padding := startAPI(t, Config{}), bytes.Repeat([]byte("a"), 2*maxMultipartOverhead)
	const contentType, formEnd = "multipart/form-data; boundary=x", "\r\ncontent\r\n--x--\r\n"
	newBody := func(prefix, suffix string) io.Reader {
		return bytes.NewReader([]byte(prefix + string(padding) + "\r\n" + suffix))
	}
	response := f.sendRequest(http.MethodPost, photosPath, newBody(formStart+"X-Padding: ", formEnd), "Content-Type", contentType)
	response.requireError(t, http.StatusBadRequest, "invalid_argument")
	require.Contains(t, string(response.body), "a part's header has")
	f.uploadPhoto(strings.NewReader(formStart+"\r\n"+strings.Repeat("\n", 100_000)+formEnd), contentType)
	f.uploadPhoto(newBody("--x\r\nContent-Disposition: form-data; name=\"text\"\r\n\r\n", formStart+formEnd), contentType)
}
