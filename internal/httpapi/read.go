package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/auth"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/reader"
)

const (
	senderTimeHeader     = "Bellstore-Time"
	maxSenderTimeSeconds = float64(math.MaxInt64 / time.Second)
)

func buildPhotoHeaders(config Config) http.Header {
	visibility, freshness := "public", "no-cache"
	if anonymous := (&http.Request{Header: http.Header{}}); config.Authorize(anonymous, auth.ScopeRead) != nil {
		visibility = "private"
	}
	if seconds := config.CacheMaxAge / time.Second; seconds > 0 {
		freshness = fmt.Sprintf("max-age=%d, must-revalidate", seconds)
	}
	return http.Header{
		"Accept-Ranges": {"bytes"},
		"Cache-Control": {visibility + ", " + freshness},
		// The uploader chooses the content type, so HTML and SVG must not run script on this origin.
		"Content-Security-Policy": {"default-src 'none'; img-src data:; style-src 'unsafe-inline'; sandbox"},
		"X-Content-Type-Options":  {"nosniff"},
	}
}

// parseSenderTime converts Unix seconds with a fraction to nanoseconds. Empty text is zero.
func parseSenderTime(text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(seconds) || seconds < 0 || seconds > maxSenderTimeSeconds {
		return 0, errcode.InvalidArgument.Errorf("%s %.40q is not a Unix time in seconds, such as 1700000000.123", senderTimeHeader, text)
	}
	return int64(seconds * float64(time.Second)), nil
}

// handleRead reads and verifies the whole photo also for HEAD, ranges and conditional requests, so
// that no response confirms a deleted photo or carries unverified bytes.
func (a *photoAPI) handleRead(writer http.ResponseWriter, request *http.Request, id photoid.ID) error {
	senderTime, err := parseSenderTime(request.Header.Get(senderTimeHeader))
	if err != nil {
		return err
	}
	reservation := a.downloadBudget.NewReservation()
	defer reservation.Release()
	var photo *reader.Photo
	err = a.callStore(admission.WithReservation(request.Context(), reservation), admission.HTTPRead, func(ctx context.Context) (err error) {
		photo, err = a.Store.Read(ctx, id, senderTime)
		return err
	})
	if err != nil {
		return err
	}
	defer photo.Release()
	if err := reservation.GrowTo(int64(len(photo.Content))); err != nil {
		return err
	}
	a.writePhoto(writer, request, id, photo)
	return nil
}

func (a *photoAPI) writePhoto(writer http.ResponseWriter, request *http.Request, id photoid.ID, photo *reader.Photo) {
	header := writer.Header()
	maps.Copy(header, a.photoHeaders)
	size := strconv.Itoa(len(photo.Content))
	header.Set("Content-Type", cmp.Or(photo.ContentType, "application/octet-stream"))
	header.Set("Etag", `"`+strconv.FormatUint(uint64(id.Checksum), 16)+"-"+size+`"`)
	if request.Header["Range"] != nil || request.Header["If-None-Match"] != nil || request.Header["If-Match"] != nil {
		http.ServeContent(&contentWriter{ResponseWriter: writer, photoSize: size}, request, "", time.Time{}, bytes.NewReader(photo.Content))
		return
	}
	// ServeContent would copy the photo once more.
	header.Set("Content-Length", size)
	if request.Method != http.MethodHead {
		// After a failed write net/http closes the connection, so the client sees a short body.
		_, _ = writeWithProgress(writer, photo.Content)
	}
}

// contentWriter gives http.ServeContent progress deadlines, a pooled copy buffer and JSON errors.
type contentWriter struct {
	http.ResponseWriter
	photoSize string
	hasFailed bool
}

func (w *contentWriter) WriteHeader(status int) {
	var response errorResponse
	switch status {
	case http.StatusRequestedRangeNotSatisfiable:
		w.Header().Set("Content-Range", "bytes */"+w.photoSize)
		response = errorResponse{"range_not_satisfiable", "Range is malformed or outside the photo's " + w.photoSize + " bytes"}
	case http.StatusPreconditionFailed:
		response = errorResponse{"precondition_failed", "If-Match does not match the photo's ETag"}
	default:
		w.ResponseWriter.WriteHeader(status)
		return
	}
	w.hasFailed = true
	WriteJSON(w.ResponseWriter, status, response)
}

func (w *contentWriter) Write(content []byte) (int, error) {
	if w.hasFailed {
		return len(content), nil
	}
	return writeWithProgress(w.ResponseWriter, content)
}

func (w *contentWriter) ReadFrom(source io.Reader) (int64, error) {
	scratch := buffer.Get(progressSize)
	defer scratch.Release()
	// The wrapper hides this method from CopyBuffer.
	return io.CopyBuffer(struct{ io.Writer }{w}, source, scratch.Bytes)
}
