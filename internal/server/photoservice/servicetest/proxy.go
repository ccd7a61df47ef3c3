package servicetest

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// RemoteToken identifies the connections of a client that is far from the cluster.
const RemoteToken = "remote-client"

// Proxy is an address whose behavior a test controls. It stays bound until the test ends, so a
// reader with an outdated address never reaches another process.
type Proxy struct {
	Address string
	// ConnectionCount counts the accepted connections.
	ConnectionCount atomic.Int64

	testCtx context.Context
	dial    dialFunc
	mutex   sync.Mutex
	serve   func(net.Conn)
	// closeConnections closes those that were accepted under serve.
	closeConnections context.CancelFunc
}

// StartProxy returns an unresponsive proxy on loopback.
func StartProxy(t testing.TB) *Proxy { return startProxy(t, newLoopbackHost(t)) }

// StartProxy returns an unresponsive proxy on the cluster's network.
func (c *Cluster) StartProxy() *Proxy { return startProxy(c.t, c.newHost()) }

func startProxy(t testing.TB, own host) *Proxy {
	listener := own.listener
	proxy := &Proxy{Address: listener.Addr().String(), testCtx: t.Context(), dial: own.dial, closeConnections: func() {}}
	if proxy.dial == nil {
		proxy.dial = new(net.Dialer).DialContext
	}
	proxy.DiscardRequests()
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			proxy.ConnectionCount.Add(1)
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
		upstream, err := p.dial(p.testCtx, "tcp", target)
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
