package s3store

import (
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/flowcontrol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
)

// idleTimeout ends a request that transfers no byte. No timeout bounds its whole duration, which depends on the link.
const idleTimeout = 25 * time.Second

// progressTransport reports the bytes of each request as they pass the connection, and applies idleTimeout.
type progressTransport struct{ base http.RoundTripper }

func newTransport(isSecure bool) (http.RoundTripper, error) {
	base, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	dial := base.DialContext
	base.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		// The kernel would otherwise accept half of a segment at once, and send it without any sign of progress.
		if socket, isTCP := tcpsocket.Wrap(connection).(*tcpsocket.Socket); isTCP {
			socket.LimitUnsentBytes()
			return socket, nil
		}
		return connection, err
	}
	return progressTransport{base}, nil
}

// closingReader is an io.ReadCloser from two parts.
type closingReader struct {
	io.Reader
	close func() error
}

func (r closingReader) Close() error { return r.close() }

func (t progressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, extendTimeout, cancel := flowcontrol.WithIdleTimeout(request.Context(), idleTimeout)
	recordProgress := func(byteCount int) {
		extendTimeout()
		objectstore.RecordProgress(ctx, byteCount)
	}
	request = request.WithContext(ctx)
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = closingReader{objectstore.ProgressReader{Reader: request.Body, OnProgress: recordProgress}, request.Body.Close}
	}
	response, err := t.base.RoundTrip(request)
	if err != nil {
		cancel()
		return nil, err
	}
	body, closeBody := io.Reader(response.Body), response.Body.Close
	if response.StatusCode < http.StatusBadRequest {
		recordProgress(0)
		body = objectstore.ProgressReader{Reader: body, OnProgress: recordProgress}
	}
	response.Body = closingReader{body, func() error {
		defer cancel()
		return closeBody()
	}}
	return response, nil
}
