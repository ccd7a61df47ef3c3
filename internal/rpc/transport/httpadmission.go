package transport

import (
	"context"
	"net"
	"net/http"
	"time"
)

// HTTPFilter may answer the bytes that start an HTTP request, and have waited for queueDelay, before net/http sees them.
// It returns nil unless they are exactly one request, after which the connection stays open.
type HTTPFilter func(received []byte, queueDelay time.Duration) (response []byte)

// httpConnection is a connection that net/http serves. Apart from response, only the goroutine of the connection uses its fields.
type httpConnection struct {
	*serverConnection
	// isIdle is set while net/http waits for the first byte of a request, and isReadingHeader until a handler gets the request.
	isIdle, isReadingHeader bool
	// bufferSize is that of the first read. A later one is shorter if net/http has already buffered a part of the request.
	bufferSize int
	queueDelay time.Duration
	// headerSize is valid while isReadingHeader is set.
	headerSize HeaderSize
	// requestCharge is released when the request ends, apart from the other two. readAheadCharge is that of the bytes that net/http may have buffered.
	requestCharge, readAheadCharge, requestLineCharge int64
	response                                          responseStart
}

type httpConnectionKey struct{}

// SetHTTPFilter must precede Serve.
func (s *Server) SetHTTPFilter(filter HTTPFilter) { s.httpFilter = filter }

func (s *Server) newHTTPContext(base context.Context, accepted net.Conn) context.Context {
	c := accepted.(*httpConnection)
	// Package pprof finds the write timeout through this key.
	ctx := context.WithValue(context.WithValue(c.ctx, http.ServerContextKey, base.Value(http.ServerContextKey)), httpConnectionKey{}, c)
	if s.httpOptions.ConnContext != nil {
		return s.httpOptions.ConnContext(ctx, accepted)
	}
	return ctx
}

// getHTTPConnection returns nil for a request that no Server has received.
func getHTTPConnection(request *http.Request) *httpConnection {
	accepted, _ := request.Context().Value(httpConnectionKey{}).(*httpConnection)
	return accepted
}

// GetHTTPQueueDelay returns the time for which request has waited in the socket for this process. That includes the run queues of the
// kernel and of the Go scheduler, and no earlier request of its connection. It is zero for a request that no Server has received.
func GetHTTPQueueDelay(request *http.Request) time.Duration {
	if accepted := getHTTPConnection(request); accepted != nil {
		return accepted.queueDelay
	}
	return 0
}

func (s *Server) recordHTTPState(accepted net.Conn, state http.ConnState) {
	c := accepted.(*httpConnection)
	if state == http.StateIdle {
		c.replyTime = time.Now()
		c.finishRequest()
		c.response.reset()
	}
	if state == http.StateNew || state == http.StateIdle {
		c.isIdle, c.isReadingHeader, c.queueDelay, c.headerSize = true, true, 0, HeaderSize{}
	}
	if state == http.StateActive {
		c.isReadingHeader = false
	}
	s.connections.recordHTTPState(c.serverConnection, state)
}

// serveHTTP passes c to net/http, and reports whether that has taken it.
func (c *serverConnection) serveHTTP() bool {
	return c.filterFirstRequests() == nil && c.account.chargeMemory(httpCharge) == nil &&
		c.server.httpQueue.offerConnection(c, &httpConnection{serverConnection: c})
}

// filterFirstRequests returns once the buffer starts with a request that the filter leaves to net/http. Most new connections of an
// overload never carry one, and so need no goroutine and no buffers of net/http.
func (c *serverConnection) filterFirstRequests() error {
	for c.server.httpFilter != nil {
		if _, err := c.reader.Peek(1); err != nil {
			return err
		}
		received, _ := c.reader.Peek(c.reader.Buffered())
		response := c.server.httpFilter(received, c.measureQueueDelay(0))
		if response == nil {
			break
		}
		_, _ = c.reader.Discard(len(received)) // They are buffered.
		if err := c.writeFilterResponse(response); err != nil {
			return err
		}
	}
	return nil
}

func (c *serverConnection) writeFilterResponse(response []byte) error {
	// net/http sets its own deadlines again once it has a request.
	_ = c.SetDeadline(time.Now().Add(c.server.progressTimeout))
	_, err := c.Write(response)
	c.replyTime = time.Now()
	c.account.recordProgress(0)
	return err
}

// Read charges the bytes of a header before net/http parses them.
func (c *httpConnection) Read(destination []byte) (count int, err error) {
	if len(destination) == 1 {
		return c.readInBackground(destination)
	}
	if err := c.account.checkEviction(); err != nil {
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: err}
	}
	if c.isReadingHeader {
		if err := c.headerSize.CheckLimits(); err != nil {
			return 0, c.refuseHeader(err)
		}
	}
	if c.isIdle {
		count, err = c.readRequestStart(destination)
	} else {
		count, err = c.connection.Read(destination)
	}
	if chargeErr := c.chargeReceivedBytes(destination, count); chargeErr != nil {
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: chargeErr}
	}
	return count, err
}

// readRequestStart passes the start of each request to the filter.
func (c *httpConnection) readRequestStart(destination []byte) (int, error) {
	if c.isIdle = false; c.bufferSize == 0 {
		c.bufferSize = len(destination)
	}
	for {
		count, err := c.connection.Read(destination)
		if err != nil {
			return count, err
		}
		c.account.recordProgress(0)
		if c.queueDelay = c.measureQueueDelay(0); c.server.httpFilter == nil || len(destination) != c.bufferSize {
			return count, nil
		}
		response := c.server.httpFilter(destination[:count], c.queueDelay)
		if response == nil {
			return count, nil
		}
		if err := c.writeFilterResponse(response); err != nil {
			return 0, err
		}
	}
}
