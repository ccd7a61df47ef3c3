package httpapi

import (
	"io"
	"net/http"
	"slices"
	"time"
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
	controller *http.ResponseController
	// remainingBytes is the number of bytes until the next extension.
	remainingBytes int
}

func (r *progressReader) Read(destination []byte) (int, error) {
	if r.remainingBytes <= 0 {
		r.remainingBytes = progressSize
		_ = r.controller.SetReadDeadline(time.Now().Add(progressTimeout))
		// The write deadline runs from the start of the request, and must outlast the upload.
		_ = r.controller.SetWriteDeadline(time.Now().Add(2*progressTimeout + storeTimeout))
	}
	count, err := r.ReadCloser.Read(destination)
	r.remainingBytes -= count
	return count, err
}

// writeWithProgress sends content, and extends the write deadline while it advances.
func writeWithProgress(writer http.ResponseWriter, content []byte) (writtenCount int, err error) {
	controller := http.NewResponseController(writer)
	for chunk := range slices.Chunk(content, progressSize) {
		_ = controller.SetWriteDeadline(time.Now().Add(progressTimeout))
		count, err := writer.Write(chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}
