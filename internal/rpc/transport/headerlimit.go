package transport

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"time"
)

const (
	maxHTTPHeaderSize = 32 << 10
	// maxHeaderLineCount bounds the pointers of a parsed header, on which the garbage collector would otherwise spend a whole core.
	maxHeaderLineCount = 256

	// A parsed header holds headerByteFactor bytes for each received one, and headerItemCharge for each field or member of a list.
	headerByteFactor = 4
	headerItemCharge = 128
	// trailerCharge covers the fields that fit in the read buffer of net/http, which bounds a trailer.
	trailerCharge = 128 << 10
)

// HeaderSize measures the header of a request or of a part of a form.
type HeaderSize struct{ byteCount, lineCount int }

// AddBytes counts received as a part of the header, and returns the memory that it can need once it is parsed.
func (s *HeaderSize) AddBytes(received []byte) (charge int64) {
	lineCount, commaCount := bytes.Count(received, []byte{'\n'}), bytes.Count(received, []byte{','})
	s.byteCount, s.lineCount = s.byteCount+len(received), s.lineCount+lineCount
	return int64(headerByteFactor*len(received) + headerItemCharge*(lineCount+commaCount))
}

// CheckLimits precedes a further read of the header. Only that shows that the counted bytes hold nothing that follows it.
func (s *HeaderSize) CheckLimits() error {
	switch {
	case s.byteCount > maxHTTPHeaderSize:
		return fmt.Errorf("header has %d bytes or more, expected at most %d", s.byteCount, maxHTTPHeaderSize)
	case s.lineCount > maxHeaderLineCount:
		return fmt.Errorf("header has %d lines or more, expected at most %d", s.lineCount, maxHeaderLineCount)
	}
	return nil
}

// refuseHeader answers a request that net/http is still parsing. It returns an error after which net/http sends nothing.
func (c *httpConnection) refuseHeader(cause error) error {
	// The connection is closed whether or not these calls succeed.
	_ = c.SetWriteDeadline(time.Now().Add(lingerTimeout))
	_, _ = fmt.Fprintf(c, "HTTP/1.1 431 Request Header Fields Too Large\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\nthe request %v\n", cause)
	_ = c.CloseWrite()
	c.abort()
	return &net.OpError{Op: "read", Net: "tcp", Err: cause}
}

// limitHeaderSize enforces the limits of HeaderSize, past which net/http admits as much as its read buffer happens to hold.
func limitHeaderSize(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		size := computeHeaderSize(request)
		if err := size.CheckLimits(); err != nil {
			writer.Header().Set("Connection", "close")
			http.Error(writer, "the request "+err.Error(), http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// computeHeaderSize returns the size of the request line and the fields in their usual spelling.
func computeHeaderSize(request *http.Request) HeaderSize {
	size := HeaderSize{byteCount: len(request.Method) + len(request.RequestURI) + len(request.Proto) + len(request.Host) + len("  \r\nHost: \r\n\r\n"), lineCount: 2}
	for name, values := range request.Header {
		for _, value := range values {
			size.byteCount += len(name) + len(value) + len(": \r\n")
		}
		size.lineCount += len(values)
	}
	return size
}
