package servicetest

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// RemoteToken identifies the connections of a client that is far from the cluster.
const RemoteToken = "remote-client"

// Proxy is a loopback address whose behavior a test controls. It stays bound until the test ends, so a
// reader with an outdated address never reaches another process.
type Proxy struct {
	Address string

	testCtx context.Context
	mutex   sync.Mutex
	serve   func(net.Conn)
	// closeConnections closes those that were accepted under serve.
	closeConnections context.CancelFunc
}

// StartProxy returns a silent proxy.
func StartProxy(t testing.TB) *Proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	proxy := &Proxy{Address: listener.Addr().String(), testCtx: t.Context(), closeConnections: func() {}}
	proxy.DiscardRequests()
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			proxy.mutex.Lock()
			go proxy.serve(accepted)
			proxy.mutex.Unlock()
		}
	}()
	return proxy
}

// DiscardRequests makes the address accept connections and never reply, like a paused server.
func (p *Proxy) DiscardRequests() {
	p.setHandler(func(accepted net.Conn) { _, _ = io.Copy(io.Discard, accepted) })
}

// RejectConnections makes every connection fail at once, like a killed server.
func (p *Proxy) RejectConnections() { p.setHandler(func(net.Conn) {}) }

// ForwardTo connects the address to server.
func (p *Proxy) ForwardTo(server *Server) { p.ForwardWithDelay(server.DirectAddress, 0) }

// ForwardWithDelay connects the address to target. On a connection that presents RemoteToken, the TCP
// handshake and each request take roundTripTime.
func (p *Proxy) ForwardWithDelay(target string, roundTripTime time.Duration) {
	p.setHandler(func(accepted net.Conn) {
		upstream, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(&delayedWriter{Writer: upstream, delay: roundTripTime}, accepted)
			_ = upstream.Close()
		}()
		_, _ = io.Copy(accepted, upstream)
	})
}

type delayedWriter struct {
	io.Writer
	delay    time.Duration
	isRemote bool
}

func (w *delayedWriter) Write(chunk []byte) (int, error) {
	if !w.isRemote && bytes.Contains(chunk, []byte(RemoteToken)) {
		w.isRemote = true
		time.Sleep(w.delay)
	}
	if w.isRemote {
		time.Sleep(w.delay)
	}
	return w.Writer.Write(chunk)
}

func (p *Proxy) setHandler(handler func(net.Conn)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closeConnections()
	ctx, cancel := context.WithCancel(p.testCtx)
	var connections sync.Map
	closeAll := func() {
		for connection := range connections.Range {
			_ = connection.(net.Conn).Close()
		}
	}
	p.closeConnections = func() { cancel(); closeAll() }
	p.serve = func(accepted net.Conn) {
		defer accepted.Close()
		connections.Store(accepted, nil)
		defer context.AfterFunc(ctx, closeAll)()
		handler(accepted)
	}
}
