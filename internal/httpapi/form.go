package httpapi

import (
	"bytes"
	"io"
	"mime"
	"mime/multipart"
	"regexp"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// extendedFilename matches a parameter that package mime omits unless its charset is UTF-8 or ASCII.
var extendedFilename = regexp.MustCompile(`(?i);\s*filename\*`)

// formBody ends with io.EOF only after the final boundary. NextPart passes on the io.EOF of a truncated
// part header, which its caller cannot tell from the end of the form.
type formBody struct {
	io.Reader
	finalBoundary []byte
	// tail holds the last bytes that were read, without padding.
	tail []byte
}

func newFormReader(body io.Reader, boundary string) *multipart.Reader {
	return multipart.NewReader(&formBody{Reader: body, finalBoundary: []byte("\n--" + boundary + "--")}, boundary)
}

func (b *formBody) Read(destination []byte) (int, error) {
	count, err := b.Reader.Read(destination)
	b.tail = b.selectTail(append(b.tail, b.selectTail(bytes.TrimRight(destination[:count], " \t"))...))
	if err == io.EOF && !bytes.Equal(b.tail, b.finalBoundary) {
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
