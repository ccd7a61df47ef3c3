// Package contenttype detects the media type of a photo, for the commands, the Go client and the HTTP API.
package contenttype

import (
	"strings"

	"github.com/gabriel-vasile/mimetype"

	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// Unknown is the type of content that has no known signature.
const Unknown = "application/octet-stream"

// Detect returns the media type of content. hint is an unreliable type, such as that of a file extension, or
// empty. An image signature takes precedence over it, and a valid hint over any other signature.
func Detect(content []byte, hint string) string {
	detected := mimetype.Detect(content).String()
	if strings.HasPrefix(detected, "image/") || hint == Unknown || needle.ValidateContentType(hint) != nil {
		return detected
	}
	return hint
}
