package transport

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
)

// A client that has left and one that has only shut down its sending direction both send FIN, at which net/http cancels the request.
// Only the former answers data with a reset. So the server sends the first byte of the response early, which is always the same.
const (
	responsePrefix = "H"
	// continueStatus starts the only interim response of net/http.
	continueStatus = "HTTP/1.1 100 "
)

// responseStart is shared by the handler and the background read of net/http.
type responseStart struct {
	mutex sync.Mutex
	// isStarted is set once a byte of the final response is sent, and isPrefixSent while that is only responsePrefix.
	isStarted, isPrefixSent bool
}

func (r *responseStart) reset() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStarted = r.isPrefixSent
}

func (r *responseStart) sendPrefix(destination io.Writer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isStarted {
		r.isStarted, r.isPrefixSent = true, true
		if _, err := io.WriteString(destination, responsePrefix); err != nil {
			r.isPrefixSent = false
		}
	}
}

// recordWrite returns the number of bytes at the start of data that have already been sent.
func (r *responseStart) recordWrite(data []byte) (sentCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isPrefixSent && len(data) > 0 {
		r.isPrefixSent, sentCount = false, len(responsePrefix)
	}
	r.isStarted = r.isStarted || !bytes.HasPrefix(data, []byte(continueStatus))
	return sentCount
}

func (c *httpConnection) Write(data []byte) (int, error) {
	sentCount := c.response.recordWrite(data)
	count, err := c.serverConnection.Write(data[sentCount:])
	return sentCount + count, err
}

// readInBackground is the read of one byte with which net/http watches for the client's departure while a handler runs.
func (c *httpConnection) readInBackground(destination []byte) (int, error) {
	count, err := c.connection.Read(destination)
	plain, isTCP := c.socket.(*tcpsocket.Socket)
	if count > 0 || !isTCP || !errors.Is(err, io.EOF) {
		return count, err
	}
	// No timeout is this short, and most responses then start in one piece, which simple clients expect.
	delay := admission.TargetDelay - plain.GetTimeSinceArrival()
	if delay <= 0 {
		// In an overload, the goroutine of a timer would wait in the run queue, and delay the shedding.
		c.response.sendPrefix(c.Conn)
		return 0, plain.WaitForReset()
	}
	sent := make(chan struct{})
	timer := time.AfterFunc(delay, func() {
		defer close(sent)
		c.response.sendPrefix(c.Conn)
	})
	if err = plain.WaitForReset(); !timer.Stop() {
		<-sent
	}
	return 0, err
}
