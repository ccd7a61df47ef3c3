package httpapi

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// metricsHandler refuses no scrape. All that arrive during one collection share the next, so any number of them use at most one
// core, and each is sent from memory, so one that is not read delays no other.
type metricsHandler struct {
	gatherer prometheus.Gatherer
	// startedCount is the number of collections that have started.
	startedCount atomic.Uint64

	// mutex is held during a collection, and guards its results.
	mutex            wait.Mutex
	text, compressed []byte
	err              error
}

func (h *metricsHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	isCompressed := slices.Contains(splitField(request.Header, "Accept-Encoding"), "gzip")
	body, err := h.getEncoding(isCompressed)
	if err == nil {
		err = transport.ChargeRequest(request, int64(cap(body)))
	}
	if err != nil {
		WriteError(writer, err)
		return
	}
	header := writer.Header()
	header.Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	if header.Set("Content-Length", strconv.Itoa(len(body))); isCompressed {
		header.Set("Content-Encoding", "gzip")
	}
	_, _ = writer.Write(body) // It fails only if the client has disconnected.
}

// getEncoding returns the immutable result of a collection that has started after the call.
func (h *metricsHandler) getEncoding(isCompressed bool) ([]byte, error) {
	earlierCount := h.startedCount.Load()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.startedCount.CompareAndSwap(earlierCount, earlierCount+1) {
		h.compressed = nil
		h.text, h.err = h.collectText()
	}
	if !isCompressed || h.err != nil {
		return h.text, h.err
	}
	if h.compressed == nil {
		var compressed bytes.Buffer
		// Writes to a bytes.Buffer do not fail.
		compressor := gzip.NewWriter(&compressed)
		_, _ = compressor.Write(h.text)
		_ = compressor.Close()
		h.compressed = compressed.Bytes()
	}
	return h.compressed, nil
}

func (h *metricsHandler) collectText() ([]byte, error) {
	families, err := h.gatherer.Gather()
	text := bytes.NewBuffer(make([]byte, 0, len(h.text)+len(h.text)/8))
	for _, family := range families {
		if err == nil {
			_, err = expfmt.MetricFamilyToText(text, family)
		}
	}
	return text.Bytes(), err
}
