package httpapi

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"regexp"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// extendedFilename matches a parameter that package mime omits unless its charset is UTF-8 or ASCII.
var extendedFilename = regexp.MustCompile(`(?i);\s*filename\*`)

// formCharge covers the parser of a form and its buffer.
const formCharge = 8 << 10

// formBody ends with io.EOF only after the final boundary. NextPart passes on the io.EOF of a truncated
// part header, which its caller cannot tell from the end of the form.
type formBody struct {
	io.Reader
	request *http.Request
	parts   *multipart.Reader
	// current is the last result of readNextPart.
	current       *multipart.Part
	finalBoundary []byte
	// tail holds the last bytes that were read, without padding.
	tail []byte
	// While isReadingHeader is set, the parser keeps what it reads, which needs headerCharge.
	isReadingHeader bool
	headerSize      transport.HeaderSize
	// maxHeaderCharge is charged to request. readAheadCharge is that of the last read, which may hold the next header.
	headerCharge, maxHeaderCharge, readAheadCharge int64
	// headerErr ends the form. The parser would report the truncated line instead.
	headerErr error
}

func openForm(request *http.Request, body io.Reader, boundary string) (*formBody, error) {
	if err := transport.ChargeRequest(request, formCharge); err != nil {
		return nil, err
	}
	form := &formBody{Reader: body, request: request, finalBoundary: []byte("\n--" + boundary + "--")}
	form.parts = multipart.NewReader(form, boundary)
	return form, nil
}

// readNextPart is NextRawPart, which by itself would buffer a header of up to 10 MB. NextPart would decode quoted-printable content,
// and hide the field by which that is refused.
func (b *formBody) readNextPart() (_ *multipart.Part, err error) {
	if b.current != nil {
		_ = b.current.Close() // It skips the rest of the content, and NextPart reports a failure of the body.
	}
	b.isReadingHeader, b.headerSize, b.headerCharge = true, transport.HeaderSize{}, 0
	if b.chargeHeader(b.readAheadCharge); b.headerErr != nil {
		return nil, b.headerErr
	}
	b.current, err = b.parts.NextRawPart()
	b.isReadingHeader = false
	return b.current, cmp.Or(b.headerErr, err)
}

// chargeHeader sets b.headerErr if the connection is evicted.
func (b *formBody) chargeHeader(size int64) {
	if b.headerCharge += size; b.headerCharge > b.maxHeaderCharge {
		b.headerErr = transport.ChargeRequest(b.request, b.headerCharge-b.maxHeaderCharge)
		b.maxHeaderCharge = b.headerCharge
	}
}

func (b *formBody) readHeader(destination []byte) (int, error) {
	if err := b.headerSize.CheckLimits(); err != nil {
		b.headerErr = errcode.InvalidArgument.Errorf("a part's %v", err)
		return 0, b.headerErr
	}
	count, err := b.Reader.Read(destination)
	b.readAheadCharge = b.headerSize.AddBytes(destination[:count])
	b.chargeHeader(b.readAheadCharge)
	return count, cmp.Or(b.headerErr, err)
}

func (b *formBody) Read(destination []byte) (count int, err error) {
	if b.isReadingHeader {
		count, err = b.readHeader(destination)
	} else {
		count, err = b.Reader.Read(destination)
		b.readAheadCharge = new(transport.HeaderSize).AddBytes(destination[:count])
	}
	b.tail = b.selectTail(append(b.tail, b.selectTail(bytes.TrimRight(destination[:count], " \t"))...))
	if errors.Is(err, io.EOF) && !bytes.Equal(b.tail, b.finalBoundary) {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

func (b *formBody) selectTail(content []byte) []byte {
	return content[max(0, len(content)-len(b.finalBoundary)):]
}

// isFilePart fails for a part that is neither a file nor a field, because to skip it could lose a photo.
func isFilePart(part *multipart.Part) (bool, error) {
	disposition := part.Header.Get("Content-Disposition")
	_, parameters, err := mime.ParseMediaType(disposition)
	if err != nil {
		return false, errcode.InvalidArgument.Errorf("a part has the malformed Content-Disposition %.100q: %v", disposition, err)
	}
	filename, hasFilename := parameters["filename"]
	if filename != "" || extendedFilename.MatchString(disposition) {
		return true, nil
	}
	// A browser sends an empty filename and no content for a file input without a file.
	if count, _ := io.CopyN(io.Discard, part, 1); hasFilename && count > 0 {
		return false, errcode.InvalidArgument.Errorf("a part with content has an empty filename")
	}
	return false, nil
}
