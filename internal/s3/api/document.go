package api

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/s3/payload"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const (
	namespace = "http://s3.amazonaws.com/doc/2006-03-01/"
	// maxDocumentSize admits 1,000 escaped keys, or 10,000 parts.
	maxDocumentSize = 8 << 20
)

// owner is the one account to which everything belongs.
type owner struct{ ID, DisplayName string }

var onlyOwner = &owner{"bellstore", "bellstore"}

// keyText is a key in a document. Like S3, it writes a reference for a character that XML forbids. encoding/xml would
// write U+FFFD, and so name another key.
type keyText string

func (k keyText) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
	var escaped strings.Builder
	for _, character := range k {
		if character < ' ' || character == 0xfffe || character == 0xffff || strings.ContainsRune("<>&", character) {
			fmt.Fprintf(&escaped, "&#x%x;", character)
		} else {
			escaped.WriteRune(character)
		}
	}
	return encoder.EncodeElement(struct {
		Text string `xml:",innerxml"`
	}{escaped.String()}, start)
}

// element is an XML element with a variable name.
type element struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

// newChecksumElement returns nil, which writes nothing, for an empty checksum.
func newChecksumElement(algorithmName, checksum string) *element {
	if checksum == "" {
		return nil
	}
	return &element{xml.Name{Local: "Checksum" + algorithmName}, checksum}
}

func formatTime(value time.Time) string { return value.UTC().Format("2006-01-02T15:04:05.000Z") }

func (c *call) writeDocument(rootName string, document any) error {
	return c.writeElement(http.StatusOK, xml.Name{Space: namespace, Local: rootName}, document)
}

func (c *call) writeElement(status int, name xml.Name, document any) error {
	encoded := bytes.NewBufferString(xml.Header)
	if err := xml.NewEncoder(encoded).EncodeElement(document, xml.StartElement{Name: name}); err != nil {
		return err
	}
	c.writer.Header().Set("Content-Type", "application/xml")
	c.writer.Header().Set("Content-Length", strconv.Itoa(encoded.Len()))
	c.writeStatus(status)
	return writeBody(c.writer, encoded.Bytes())
}

// readDocument verifies the body against header, and decodes it. An empty body leaves document unchanged.
func (c *call) readDocument(header http.Header, document any) error {
	body := c.newRequestBody()
	defer body.reservation.Release()
	reader, err := payload.NewReader(payload.Source{Body: body, Header: header, Size: c.request.ContentLength, Chain: c.caller.Chain})
	if err != nil {
		return err
	}
	errTooLarge := s3error.MaxMessageLengthExceeded.Errorf("the body exceeds %d bytes", maxDocumentSize)
	if reader.Size > maxDocumentSize {
		return errTooLarge
	}
	contents, isLast, err := body.readChunk(bufio.NewReaderSize(reader, 0), maxDocumentSize)
	if err != nil {
		return err
	}
	defer contents.Release()
	if !isLast {
		return errTooLarge
	} else if len(contents.Bytes) == 0 {
		return nil
	}
	if err := xml.Unmarshal(escapeForbiddenCharacters(contents.Bytes), document); err != nil {
		return s3error.MalformedXML.Errorf("the body is malformed: %v", err)
	}
	return nil
}

// rejectElements refuses the elements that a document's type does not know.
func rejectElements(unknown []element) error {
	if len(unknown) > 0 {
		return s3error.NotImplemented.Errorf("the element %s is not implemented", unknown[0].XMLName.Local)
	}
	return nil
}
