package httpapi

import (
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// A transfer must advance progressSize bytes per progressTimeout, about 70 kbit/s. Errors from setting a
// deadline are ignored: they mean a closed connection, which the transfer itself reports.
const (
	progressSize    = 512 << 10
	progressTimeout = time.Minute
)

// progressReader extends the read deadline of a request while its body advances.
type progressReader struct {
	io.ReadCloser
	controller  *http.ResponseController
	reservation *admission.Reservation
	// remainingBytes is the number of bytes until the next extension.
	remainingBytes int
}

// StartUpload returns the body of request, whose read fails if reservation is evicted.
func StartUpload(writer http.ResponseWriter, request *http.Request, reservation *admission.Reservation) io.ReadCloser {
	transport.MarkUpload(request)
	controller := http.NewResponseController(writer)
	reservation.StartTransfer(func() { _ = controller.SetReadDeadline(time.Now()) })
	return &progressReader{ReadCloser: request.Body, controller: controller, reservation: reservation}
}

func (r *progressReader) Read(destination []byte) (int, error) {
	if r.remainingBytes <= 0 {
		r.remainingBytes = progressSize
		_ = r.controller.SetReadDeadline(time.Now().Add(progressTimeout))
		// The write deadline runs from the start of the request, and must outlast the upload.
		_ = r.controller.SetWriteDeadline(time.Now().Add(2*progressTimeout + admission.DefaultTimeout))
		// The extension may have replaced the deadline of an eviction.
		if err := r.reservation.CheckEviction(); err != nil {
			_ = r.controller.SetReadDeadline(time.Now())
			return 0, err
		}
	}
	count, err := r.ReadCloser.Read(destination)
	r.remainingBytes -= count
	return count, err
}

// progressWriter extends the write deadline of a response while its body advances.
type progressWriter struct {
	http.ResponseWriter
	controller  *http.ResponseController
	reservation *admission.Reservation
	deadline    time.Time
}

// StartDownload returns a writer that fails if reservation is evicted.
func StartDownload(writer http.ResponseWriter, reservation *admission.Reservation) http.ResponseWriter {
	controller := http.NewResponseController(writer)
	reservation.StartTransfer(func() { _ = controller.SetWriteDeadline(time.Now()) })
	return &progressWriter{ResponseWriter: writer, controller: controller, reservation: reservation}
}

func (w *progressWriter) Write(content []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(content, progressSize) {
		// Socket buffers admit bytes in bursts, so a chunk also gets the time that the previous one has left unused.
		w.deadline = time.Now().Add(progressTimeout + min(max(time.Until(w.deadline), 0), progressTimeout))
		_ = w.controller.SetWriteDeadline(w.deadline)
		// The extension may have replaced the deadline of an eviction.
		if err := w.reservation.CheckEviction(); err != nil {
			_ = w.controller.SetWriteDeadline(time.Now())
			return writtenCount, err
		}
		count, err := w.ResponseWriter.Write(chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
		w.reservation.RecordProgress(count)
	}
	return writtenCount, nil
}
