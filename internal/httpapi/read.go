package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// multipleRangesCharge covers the goroutine and the two copy buffers of http.ServeContent.
const multipleRangesCharge = 80 << 10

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

// handleRead asks the store for every request, so that no response confirms a deleted photo. A response
// without a body needs only the needle header. For a range, the whole photo is verified.
func (a *photoAPI) handleRead(e *exchange, id photoid.ID) error {
	request := e.request
	if request.Method != http.MethodHead && request.Header["If-None-Match"] == nil {
		return a.servePhoto(e, id)
	}
	var header needle.Header
	err := a.admitCall(e, a.selectClass(id, admission.RoutedRead), func(ctx context.Context) (err error) {
		header, err = a.Store.ReadHeader(ctx, id)
		return err
	})
	if err != nil {
		return err
	}
	if request.Method != http.MethodHead && !isCachedByCaller(request, header) {
		return a.servePhoto(e, id)
	}
	a.writePhoto(e.writer, request, header, nil)
	return nil
}

func formatETag(photo needle.Header) string {
	return fmt.Sprintf(`"%x-%d"`, photo.ID.Checksum, photo.ContentSize)
}

// isCachedByCaller implies that http.ServeContent sends no content. It leaves a list of tags to that function.
func isCachedByCaller(request *http.Request, photo needle.Header) bool {
	condition := request.Header.Get("If-None-Match")
	return condition == "*" || strings.TrimPrefix(condition, "W/") == formatETag(photo)
}

// fetchPhoto needs a second attempt and a slot for a photo that exceeds a nonzero maxSize. The caller releases that slot.
func (a *photoAPI) fetchPhoto(e *exchange, id photoid.ID, reservation *admission.Reservation, maxSize int) (photo *router.Photo, slot *admission.Slot, err error) {
	fetch := func(ctx context.Context) error {
		return reservation.RunCharged(router.WithMaxRecordSize(ctx, maxSize), func(ctx context.Context) (err error) {
			photo, err = a.Store.Read(ctx, id)
			return err
		})
	}
	if err = a.admitCall(e, a.selectClass(id, admission.RoutedRead), fetch); maxSize == 0 || !errors.Is(err, errcode.TooLarge) {
		return photo, nil, err
	}
	if slot, err = a.Admission.AdmitLargeFetch(e.request.Context(), errcode.Convert(err).RecordSize); err == nil {
		maxSize = 0
		err = e.callStore(fetch)
	}
	return photo, slot, err
}

func (a *photoAPI) servePhoto(e *exchange, id photoid.ID) error {
	request, reservation := e.request, a.Admission.NewReservation(admission.DownloadPool)
	defer reservation.Release()
	maxSize, isComplete := a.Admission.StartDownload(), false
	defer func() { a.Admission.FinishDownload(isComplete) }()
	photo, slot, err := a.fetchPhoto(e, id, reservation, maxSize)
	defer slot.Release()
	if err != nil {
		return err
	}
	// For several ranges, http.ServeContent reads the content in a goroutine that can outlive the call.
	if !strings.Contains(request.Header.Get("Range"), ",") {
		defer photo.Release()
	} else if err := transport.ChargeRequest(request, multipleRangesCharge); err != nil {
		return err
	}
	if err := reservation.GrowTo(request.Context(), int64(len(photo.Content))); err != nil {
		return err
	}
	slot.StartTransfer()
	a.writePhoto(StartDownload(e.writer, reservation), request, needle.Header{ID: id, ContentSize: uint32(len(photo.Content)), ContentType: photo.ContentType}, photo.Content)
	isComplete = reservation.CheckEviction() == nil
	return nil
}

// writePhoto needs content only if the response has a body.
func (a *photoAPI) writePhoto(writer http.ResponseWriter, request *http.Request, photo needle.Header, content []byte) {
	header := writer.Header()
	maps.Copy(header, a.photoHeaders)
	size := strconv.Itoa(int(photo.ContentSize))
	header.Set("Content-Type", cmp.Or(photo.ContentType, "application/octet-stream"))
	header.Set("Etag", formatETag(photo))
	if request.Header["Range"] != nil || request.Header["If-None-Match"] != nil || request.Header["If-Match"] != nil {
		source := io.NewSectionReader(bytes.NewReader(content), 0, int64(photo.ContentSize))
		http.ServeContent(&contentWriter{ResponseWriter: writer, source: source, content: content, photoSize: size}, normalizeRequest(request, size), "", time.Time{}, source)
		return
	}
	// ServeContent would copy the photo once more.
	header.Set("Content-Length", size)
	if request.Method != http.MethodHead {
		// After a failed write net/http closes the connection, so the client sees a short body.
		_, _ = writer.Write(content)
	}
}

// contentWriter spares http.ServeContent a copy buffer, and gives it JSON errors.
type contentWriter struct {
	http.ResponseWriter
	// source reads content.
	source    io.ReadSeeker
	content   []byte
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
	return w.ResponseWriter.Write(content)
}

// ReadFrom sends one range without a copy. Several come through a pipe, and io.Copy then takes a small buffer.
func (w *contentWriter) ReadFrom(source io.Reader) (int64, error) {
	if limited, isLimited := source.(*io.LimitedReader); isLimited && limited.R == w.source {
		offset, _ := w.source.Seek(0, io.SeekCurrent) // The current offset is valid.
		count, err := w.Write(w.content[offset : offset+limited.N])
		return int64(count), err
	}
	// The wrapper hides this method from Copy.
	return io.Copy(struct{ io.Writer }{w}, source)
}
