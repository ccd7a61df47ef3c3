package contenttype

import (
	"bytes"
	"encoding/binary"
	"encoding/xml"
	"io"
	"slices"
	"strings"

	"github.com/gabriel-vasile/mimetype"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// maxHeaderSize limits the bytes that are searched for a brand or for a root element.
const maxHeaderSize = 256 << 10

// detectSignature refines the result of mimetype. mimetype.Extend would also change it for the program that imports the client.
func detectSignature(content []byte) string {
	detected, header := detectOnNewStack(content), content[:min(len(content), maxHeaderSize)]
	switch {
	case strings.HasPrefix(detected, "text/") && hasSVGRoot(header):
		return "image/svg+xml"
	case strings.HasPrefix(detected, "image/heif") && hasBrand(header, "avif", "avis"):
		return "image/avif"
	case detected == "video/mp4" && hasBrand(header, "crx "):
		return "image/x-canon-cr3"
	case needle.ValidateContentType(detected) != nil:
		// mimetype copies the charset that a document declares, which may be any text.
		detected, _, _ = strings.Cut(detected, ";")
	}
	return detected
}

// detectOnNewStack spares the caller, which may be an idle connection for minutes, the stack that nested JSON needs.
func detectOnNewStack(content []byte) string {
	detected := make(chan string, 1)
	go func() { detected <- mimetype.Detect(content).String() }()
	return <-detected
}

// hasBrand reports whether the file type box (ISO/IEC 14496-12) at the start of header has one of brands, as its major or a compatible brand.
func hasBrand(header []byte, brands ...string) bool {
	const brandSize = 4
	boxSize := min(binary.BigEndian.Uint32(header), uint32(len(header)))
	for field := range slices.Chunk(header[:boxSize], brandSize) {
		if slices.Contains(brands, string(field)) {
			return true
		}
	}
	return false
}

// hasSVGRoot reports whether header starts an XML document whose root element is svg.
func hasSVGRoot(header []byte) bool {
	decoder := xml.NewDecoder(transform.NewReader(bytes.NewReader(header), unicode.BOMOverride(unicode.UTF8.NewDecoder())))
	// The root's attributes may use the entities of a DOCTYPE, and its name is ASCII in each declared encoding.
	decoder.Strict = false
	decoder.CharsetReader = func(_ string, input io.Reader) (io.Reader, error) { return input, nil }
	for {
		switch token, _ := decoder.RawToken(); token := token.(type) {
		case xml.StartElement:
			return token.Name.Local == "svg"
		case xml.CharData:
			if len(bytes.TrimSpace(token)) > 0 {
				return false
			}
		case nil:
			return false
		}
	}
}
