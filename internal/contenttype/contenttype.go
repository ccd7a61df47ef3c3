// Package contenttype detects the media type of a photo, for the commands, the Go client and the HTTP API.
package contenttype

import (
	"mime"
	"regexp"
	"strings"

	"github.com/gabriel-vasile/mimetype"

	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// Unknown is the type of content that has no known signature.
const Unknown = "application/octet-stream"

// rawTypePattern matches the names that camera RAW formats have, most of which are not registered.
var rawTypePattern = regexp.MustCompile(`^image/(x-|vnd\.|dng$)`)

// Detect returns the media type of content. hint is an unreliable type, such as that of a file extension, or
// empty. An image signature takes precedence over it, and a valid hint over any other signature.
func Detect(content []byte, hint string) string {
	detected := detectSignature(content)
	if hint == Unknown || needle.ValidateContentType(hint) != nil {
		return detected
	}
	// Most camera RAW formats have the signature of TIFF.
	if strings.HasPrefix(detected, "image/") && (detected != "image/tiff" || !isRawType(hint)) {
		return detected
	}
	return hint
}

func isRawType(contentType string) bool {
	mediaType, _, _ := mime.ParseMediaType(contentType)
	return rawTypePattern.MatchString(mediaType) && mimetype.Lookup(mediaType) == nil
}
