package transport

import (
	"fmt"
	"net/http"
)

// limitHeaderSize enforces maxHTTPHeaderSize, past which net/http admits as much as its read buffer happens to hold.
func limitHeaderSize(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if size := computeHeaderSize(request); size > maxHTTPHeaderSize {
			writer.Header().Set("Connection", "close")
			http.Error(writer, fmt.Sprintf("the request header has %d bytes, expected at most %d", size, maxHTTPHeaderSize), http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// computeHeaderSize returns the size of the request line and the fields in their usual spelling.
func computeHeaderSize(request *http.Request) int {
	size := len(request.Method) + len(request.RequestURI) + len(request.Proto) + len(request.Host) + len("  \r\nHost: \r\n\r\n")
	for name, values := range request.Header {
		for _, value := range values {
			size += len(name) + len(value) + len(": \r\n")
		}
	}
	return size
}
