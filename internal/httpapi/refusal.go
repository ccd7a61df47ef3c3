package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// newReadFilter refuses the excess reads of an overload with one read and one write of the socket, which halves their cost.
// See journal/http-admission.md.
func (a *photoAPI) newReadFilter() transport.HTTPFilter {
	var (
		firstRefusal sync.Once
		response     []byte
		countRefusal func()
	)
	return func(received []byte, queueDelay time.Duration) []byte {
		err := a.Admission.RefuseRoutedRead(queueDelay, func() bool { return isPlainRead(received) })
		if err == nil {
			return nil
		}
		firstRefusal.Do(func() {
			response, countRefusal = formatRefusal(err), a.errorCounts.WithLabelValues(readOperation, string(errcode.Overloaded)).Inc
		})
		countRefusal()
		a.readDurations.Observe(0)
		if a.OnReadError != nil {
			a.OnReadError(0, err)
		}
		return response
	}
}

func formatRefusal(cause error) []byte {
	body, _ := json.Marshal(errorResponse{string(errcode.Overloaded), cause.Error()}) // Strings always encode.
	return fmt.Appendf(nil, "HTTP/1.1 503 Service Unavailable\r\nCache-Control: no-store\r\nContent-Type: application/json\r\n"+
		"Retry-After: %s\r\nX-Content-Type-Options: nosniff\r\nContent-Length: %d\r\n\r\n%s\n", retryAfterSeconds, len(body)+1, body)
}

// isPlainRead reports whether received is exactly one GET request for a photo that has no body, keeps its connection open and needs
// no CORS header. Anything else is left to net/http.
func isPlainRead(received []byte) bool {
	const lineEnd = "\r\n"
	head, isComplete := bytes.CutSuffix(received, []byte(lineEnd+lineEnd))
	requestLine, fields, _ := bytes.Cut(head, []byte(lineEnd))
	if !isComplete || !bytes.HasPrefix(requestLine, []byte("GET "+photosPath+"/")) || !bytes.HasSuffix(requestLine, []byte(" HTTP/1.1")) ||
		bytes.Count(head, []byte("\n")) != bytes.Count(head, []byte(lineEnd)) {
		return false
	}
	for line := range bytes.SplitSeq(fields, []byte(lineEnd)) {
		name, value, isField := bytes.Cut(line, []byte(":"))
		hasName := func(expected string) bool { return bytes.EqualFold(bytes.TrimSpace(name), []byte(expected)) }
		if !isField || hasName("Content-Length") || hasName("Transfer-Encoding") || hasName("Origin") ||
			hasName("Connection") && !bytes.EqualFold(bytes.TrimSpace(value), []byte("keep-alive")) {
			return false
		}
	}
	return true
}
