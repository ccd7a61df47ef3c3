package transport

import "net/http"

// ChargeRequest charges size bytes to the connection of request until its response is sent. It returns errcode.Overloaded if the
// connection is evicted. Only the handler's goroutine may call it. It does nothing for a request that no Server has received.
func ChargeRequest(request *http.Request, size int64) error {
	if accepted := getHTTPConnection(request); accepted != nil {
		return accepted.chargeRequest(size)
	}
	return nil
}

// MarkUpload makes an eviction fail the read of the body of an authorized request with errcode.Overloaded, so that its handler can answer.
func MarkUpload(request *http.Request) {
	if accepted := getHTTPConnection(request); accepted != nil {
		accepted.isUploading.Store(true)
	}
}

func (c *httpConnection) chargeRequest(size int64) error {
	c.requestCharge += size
	return c.account.chargeMemory(size)
}

// chargeReceivedBytes follows a read of count bytes. One that is larger than the buffer of net/http has bypassed it.
func (c *httpConnection) chargeReceivedBytes(destination []byte, count int) error {
	if c.readAheadCharge = 0; len(destination) <= c.bufferSize {
		c.readAheadCharge = c.headerSize.AddBytes(destination[:count])
	}
	if !c.isReadingHeader {
		return c.account.checkEviction()
	}
	return c.chargeRequest(c.readAheadCharge)
}

// finishRequest keeps the charge of the last read, from which net/http may parse a pipelined header without another one, and that of
// the request line, of which it keeps a substring.
func (c *httpConnection) finishRequest() {
	c.isUploading.Store(false)
	if keptCharge := c.readAheadCharge + c.requestLineCharge; c.requestCharge >= keptCharge {
		c.account.releaseMemory(c.requestCharge - keptCharge)
		c.requestCharge = keptCharge
	} else {
		_ = c.chargeRequest(keptCharge - c.requestCharge) // The next read reports an eviction.
	}
}

// chargeRequests charges what any handler needs. Handlers that hold more call ChargeRequest.
func chargeRequests(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		c, size := getHTTPConnection(request), int64(httpRequestCharge)
		// net/http reports no http.StateActive for a request that it had buffered completely.
		if c.isIdle, c.isReadingHeader = false, false; c.getState() == stateIdle {
			c.server.connections.setState(c.serverConnection, stateClientRequest)
		}
		// The allocator rounds a size up by at most a quarter.
		c.requestLineCharge = int64(len(request.Method)+len(request.RequestURI)) * 5 / 4
		if request.TransferEncoding != nil {
			size += trailerCharge
		}
		if c.chargeRequest(size) != nil {
			panic(http.ErrAbortHandler)
		}
		handler.ServeHTTP(writer, request)
	})
}
