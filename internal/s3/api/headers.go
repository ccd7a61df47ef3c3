package api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/payload"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const (
	metadataPrefix = "x-amz-meta-"
	// As in S3, the user metadata has up to maxMetadataSize bytes, and all stored headers up to maxHeadersSize.
	maxMetadataSize    = 2 << 10
	maxHeadersSize     = 8 << 10
	defaultContentType = "binary/octet-stream"
)

// storedHeaders lists the standard headers that an object keeps.
var storedHeaders = []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires"}

// extractHeaders returns index.Attributes.Headers.
func extractHeaders(header http.Header) (map[string]string, error) {
	stored := map[string]string{}
	var metadataSize, totalSize int
	for name, values := range header {
		value := strings.Join(values, ",")
		// Metadata names stay in lowercase, because clients pass them on as they receive them.
		if suffix, isMetadata := strings.CutPrefix(strings.ToLower(name), metadataPrefix); isMetadata {
			name, metadataSize = metadataPrefix+suffix, metadataSize+len(suffix)+len(value)
		} else if name == "Content-Encoding" {
			value = removeChunkedEncoding(value)
		}
		if !strings.HasPrefix(name, metadataPrefix) && (value == "" || !slices.Contains(storedHeaders, name)) {
			continue
		}
		if err := validateHeader(name, value); err != nil {
			return nil, err
		}
		stored[name], totalSize = value, totalSize+len(name)+len(value)
	}
	if metadataSize > maxMetadataSize || totalSize > maxHeadersSize {
		return nil, s3error.MetadataTooLarge.Errorf("the user metadata has %d bytes and all stored headers %d, limits are %d and %d",
			metadataSize, totalSize, maxMetadataSize, maxHeadersSize)
	}
	return stored, nil
}

func removeChunkedEncoding(encodings string) string {
	return strings.TrimSpace(strings.Join(slices.DeleteFunc(strings.Split(encodings, ","), func(encoding string) bool {
		return strings.TrimSpace(encoding) == "aws-chunked"
	}), ","))
}

// validateHeader is needed for the values of URLs and forms, which net/http has not checked.
func validateHeader(name, value string) error {
	if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) || !utf8.ValidString(value) {
		return s3error.InvalidArgument.Errorf("header %q has an invalid name, a control character or invalid UTF-8", name)
	}
	return nil
}

func setChecksumHeaders(header http.Header, content *index.Content) {
	if content.Checksum != "" {
		header.Set(payload.ChecksumHeaderPrefix+content.ChecksumAlgorithm, content.Checksum)
		header.Set("X-Amz-Checksum-Type", content.ChecksumType)
	}
}

func setETag(header http.Header, content *index.Content) {
	header["ETag"] = []string{quoteETag(content.ETag)} // Some clients match this spelling.
}

// setCacheHeaders sets the headers that a 304 response shares with a 200.
func (c *call) setCacheHeaders(content *index.Content) {
	header := c.writer.Header()
	setETag(header, content)
	header.Set("Last-Modified", content.ModificationTime.Format(http.TimeFormat))
	for _, name := range []string{"Cache-Control", "Expires"} {
		c.setStoredHeader(content, name)
	}
}

func (c *call) setObjectHeaders(content *index.Content) {
	c.setCacheHeaders(content)
	header := c.writer.Header()
	header.Set("Accept-Ranges", "bytes")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Content-Type", defaultContentType)
	for name, value := range content.Headers {
		header[name] = []string{value}
	}
	for _, name := range storedHeaders {
		c.setStoredHeader(content, name)
	}
}

func (c *call) setStoredHeader(content *index.Content, name string) {
	if value := cmp.Or(c.request.Query.Get("response-"+strings.ToLower(name)), content.Headers[name]); value != "" {
		c.writer.Header().Set(name, value)
	}
}
