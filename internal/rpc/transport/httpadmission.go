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

// httpState is that of a connection that net/http serves. Only the goroutine of the connection changes it.
type httpState struct {
	// isIdle is set while net/http waits for the first byte of a request.
	isIdle bool
	// bufferSize is that of the first read. A later one is shorter if net/http has already buffered a part of the request.
	bufferSize int
	queueDelay time.Duration
}

type httpStateKey struct{}

// SetHTTPFilter must precede Serve.
func (s *Server) SetHTTPFilter(filter HTTPFilter) { s.httpFilter = filter }

func addHTTPState(ctx context.Context, accepted net.Conn) context.Context {
	return context.WithValue(ctx, httpStateKey{}, &accepted.(*serverConnection).http)
}

// GetHTTPQueueDelay returns the time for which request has waited in the socket. That includes the run queues of the kernel and
// of the Go scheduler. It is zero for a request that no Server has received.
func GetHTTPQueueDelay(request *http.Request) time.Duration {
	if state, found := request.Context().Value(httpStateKey{}).(*httpState); found {
		return state.queueDelay
	}
	return 0
}

func (s *Server) recordHTTPState(accepted net.Conn, state http.ConnState) {
	if current := &accepted.(*serverConnection).http; state == http.StateNew || state == http.StateIdle {
		current.isIdle, current.queueDelay = true, 0
	} else if current.isIdle {
		current.isIdle = false
	}
	s.connections.recordHTTPState(accepted, state)
}

// filterFirstRequests returns once the buffer starts with a request that the filter leaves to net/http. Most new connections of an
// overload never carry one, and so need no goroutine and no buffers of net/http.
func (c *serverConnection) filterFirstRequests() error {
	for c.server.httpFilter != nil {
		if _, err := c.reader.Peek(1); err != nil {
			return err
		}
		received, _ := c.reader.Peek(c.reader.Buffered())
		response := c.server.httpFilter(received, c.measureQueueDelay())
		if response == nil {
			break
		}
		_, _ = c.reader.Discard(len(received)) // They are buffered.
		_ = c.SetDeadline(time.Now().Add(c.server.progressTimeout))
		if _, err := c.Write(response); err != nil {
			return err
		}
	}
	return nil
}

// Read serves net/http and streams. It passes the start of each HTTP request to the filter.
func (c *serverConnection) Read(destination []byte) (int, error) {
	state := &c.http
	if !state.isIdle {
		return c.connection.Read(destination)
	}
	if state.isIdle = false; state.bufferSize == 0 {
		state.bufferSize = len(destination)
	}
	for {
		count, err := c.connection.Read(destination)
		if err != nil {
			return count, err
		}
		if state.queueDelay = c.measureQueueDelay(); c.server.httpFilter == nil || len(destination) != state.bufferSize {
			return count, nil
		}
		response := c.server.httpFilter(destination[:count], state.queueDelay)
		if response == nil {
			return count, nil
		}
		// net/http sets its own deadlines again once it has a request.
		_ = c.SetDeadline(time.Now().Add(c.server.progressTimeout))
		if _, err := c.Write(response); err != nil {
			return 0, err
		}
	}
}
