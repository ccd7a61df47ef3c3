package httpapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"net/http"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/contenttype"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

const (
	// maxMultipartOverhead bounds the boundaries, part headers and form fields around the file.
	maxMultipartOverhead = 1 << 20
	// curlDefaultType is what curl --data-binary and many HTTP libraries send when the caller sets no type.
	curlDefaultType = "application/x-www-form-urlencoded"
)

type uploadResponse struct {
	ID   string `json:"id"`
	Size int    `json:"size"`
}

// upload is a photo that is being received.
type upload struct {
	maxSize     int64
	reservation *admission.Reservation
	content     *buffer.Buffer
	contentType string
}

// handleUpload calls the Store only after the whole request has arrived, so an interrupted upload stores nothing.
func (a *photoAPI) handleUpload(e *exchange) error {
	storePhoto, err := a.selectUpload(e.request)
	if err != nil {
		return err
	}
	photo := &upload{maxSize: a.MaxPhotoSize, reservation: a.Admission.NewReservation(admission.UploadPool)}
	defer photo.release()
	readErr := photo.readRequest(e.writer, e.request)
	e.trace.Restart()
	// An eviction interrupts the read with a timeout, which is not the client's error.
	if err := cmp.Or(photo.reservation.FinishTransfer(), readErr); err != nil {
		return photo.classifyReadError(err)
	}
	var id photoid.ID
	err = e.callStore(func(ctx context.Context) (err error) {
		id, err = storePhoto(ctx, photo.content.Bytes, photo.contentType)
		return err
	})
	if err != nil {
		return err
	}
	e.writer.Header().Set("Location", photosPath+"/"+id.String())
	WriteJSON(e.writer, http.StatusCreated, uploadResponse{ID: id.String(), Size: len(photo.content.Bytes)})
	return nil
}

func (u *upload) release() {
	u.content.Release()
	u.reservation.Release()
}

func (u *upload) classifyReadError(err error) error {
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return errcode.TooLarge.Errorf("the upload exceeds the photo size limit of %d bytes", u.maxSize)
	}
	if errcode.Classify(err) == errcode.Internal {
		return errcode.InvalidArgument.Errorf("the request body is incomplete or malformed: %v", err)
	}
	return err
}

func (u *upload) readRequest(writer http.ResponseWriter, request *http.Request) error {
	digests, err := parseContentFields(request.Header)
	if err != nil {
		return err
	}
	contentType := request.Header.Get("Content-Type")
	// readContent reports a malformed type.
	mediaType, parameters, _ := mime.ParseMediaType(contentType)
	isMultipart := mediaType == "multipart/form-data"
	maxBodySize := u.maxSize
	if isMultipart {
		maxBodySize += maxMultipartOverhead
	}
	if request.ContentLength > maxBodySize {
		return &http.MaxBytesError{Limit: maxBodySize}
	}
	// The additional byte detects an oversized photo of undeclared length.
	bufferLimit := u.maxSize + 1
	if request.ContentLength >= 0 {
		bufferLimit = min(bufferLimit, request.ContentLength)
	}
	body := io.TeeReader(http.MaxBytesReader(writer, StartUpload(writer, request, u.reservation), maxBodySize), digests)
	if isMultipart {
		err = u.readMultipart(request, body, parameters["boundary"], bufferLimit)
	} else {
		err = u.readContent(request.Context(), body, bufferLimit, contentType)
	}
	if err != nil {
		return err
	}
	// The trailer exists only after the end of the body.
	if _, err := io.Copy(io.Discard, body); err != nil {
		return err
	}
	if err := digests.verify(); err != nil {
		return err
	}
	if digests, err = parseContentFields(request.Trailer); err != nil {
		return err
	}
	if isMultipart && len(digests) > 0 {
		return errcode.InvalidArgument.Errorf("a digest of a multipart body must be in its header, not in its trailer")
	}
	return digests.verifyContent(u.content.Bytes)
}

func (u *upload) readMultipart(request *http.Request, body io.Reader, boundary string, bufferLimit int64) error {
	form, err := openForm(request, body, boundary)
	if err != nil {
		return err
	}
	for {
		part, err := form.readNextPart()
		isComplete := err == io.EOF //nolint:errorlint // NextPart reports a truncated body as a wrapped io.EOF.
		switch {
		case isComplete && u.content == nil:
			return errcode.InvalidArgument.Errorf("the multipart body has no part with a filename")
		case isComplete:
			return nil
		case err != nil:
			return err
		}
		switch isFile, err := isFilePart(part); {
		case err != nil:
			return err
		case !isFile:
			continue
		case u.content != nil:
			return errcode.InvalidArgument.Errorf("the multipart body has more than one file; upload one photo per request")
		}
		if err := u.readPart(request.Context(), part, bufferLimit); err != nil {
			return err
		}
	}
}

func (u *upload) readPart(ctx context.Context, part *multipart.Part, bufferLimit int64) error {
	digests, err := parseContentFields(http.Header(part.Header))
	if err != nil {
		return err
	}
	// Browsers and curl send this type for a file whose extension they do not know.
	declaredType := part.Header.Get("Content-Type")
	if declaredType == contenttype.Unknown {
		declaredType = ""
	}
	if err := u.readContent(ctx, part, bufferLimit, declaredType); err != nil {
		return err
	}
	return digests.verifyContent(u.content.Bytes)
}

func (u *upload) readContent(ctx context.Context, source io.Reader, bufferLimit int64, declaredType string) (err error) {
	if u.contentType, err = parseContentType(declaredType); err != nil {
		return err
	}
	u.content, err = u.reservation.ReadAtMost(ctx, source, bufferLimit)
	switch {
	case err != nil:
		return err
	case len(u.content.Bytes) == 0:
		return errcode.InvalidArgument.Errorf("the photo is empty")
	case int64(len(u.content.Bytes)) > u.maxSize:
		return &http.MaxBytesError{Limit: u.maxSize}
	case u.contentType == "":
		u.contentType = contenttype.Detect(u.content.Bytes, "")
	}
	return nil
}

// parseContentType returns the type to store, or an empty string if it must be detected.
func parseContentType(declaredType string) (string, error) {
	if mediaType, _, _ := mime.ParseMediaType(declaredType); declaredType == "" || mediaType == curlDefaultType {
		return "", nil
	}
	return declaredType, needle.ValidateContentType(declaredType)
}
