package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/hostcache"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
)

// maxSessionCount exceeds the number of nodes in the largest cluster.
const maxSessionCount = 2048

var errTokenWithoutAuthority = errcode.Unauthorized.Errorf(
	"the token names no CA by which to authenticate the nodes, so it was not sent: it is malformed or from an older release; issue a new one with bellstore token")

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Dialer opens the connections on which a caller may send its credentials, photo IDs and photos.
type Dialer struct {
	config ClientConfig
	// sessions lets further dials of an address skip the certificates and their signatures.
	sessions tls.ClientSessionCache
	// isForRPC is set in the dialer of a Client.
	isForRPC bool
}

// NewDialer returns a dialer that protects connections as a Client with config does.
func NewDialer(config ClientConfig) *Dialer {
	config.Token = strings.TrimSpace(config.Token)
	if config.DialContext == nil {
		dialer := &net.Dialer{KeepAlive: tcpsocket.IdleKeepAliveDelay, Control: tcpsocket.DisablePacing}
		config.hosts = &hostcache.Cache{LookUpHost: net.DefaultResolver.LookupNetIP, DialIP: dialer.DialContext}
		config.DialContext = config.hosts.DialContext
	}
	return &Dialer{config: config, sessions: tls.NewLRUClientSessionCache(maxSessionCount)}
}

func newRPCDialer(config ClientConfig) *Dialer {
	dialer := NewDialer(config)
	dialer.isForRPC = true
	return dialer
}

// getCredentialID changes when the signing key or the token does.
func (d *Dialer) getCredentialID() string { return cmp.Or(d.config.getSigningKeyID(), d.config.Token) }

// DialContext serves as the DialContext, or the DialTLSContext, of an http.Transport.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := d.config.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return d.secureSocket(ctx, tcpsocket.Wrap(socket), address)
}

// secureSocket returns socket or a TLS connection on it. It closes socket if it fails.
func (d *Dialer) secureSocket(ctx context.Context, socket net.Conn, address string) (stream net.Conn, err error) {
	config, err := d.selectTLSConfig(socket, address)
	if stream = socket; config != nil {
		stream, err = d.startTLS(ctx, socket, config, address)
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return stream, nil
}

// selectTLSConfig returns a new configuration, or nil if socket may carry clear text.
func (d *Dialer) selectTLSConfig(socket net.Conn, address string) (*tls.Config, error) {
	switch {
	case d.config.TLS != nil:
		config := d.config.TLS.Clone()
		if config.ServerName == "" {
			// The dial has validated address.
			config.ServerName, _, _ = net.SplitHostPort(address)
		}
		return config, nil
	case d.config.InsecureCleartext:
		return nil, nil
	case d.config.Keys != nil:
		return d.config.Keys.GetFingerprint().NewTLSConfig(), nil
	case d.config.Token != "":
		if fingerprint, found := auth.ReadFingerprint(d.config.Token); found {
			return fingerprint.NewTLSConfig(), nil
		}
		return nil, errTokenWithoutAuthority
	case hasRemotePeer(socket):
		return nil, errcode.Unauthorized.Errorf("%s is not a loopback address, so nothing was sent to it in clear text: "+
			"pass a token, --key-file, or --tls-ca with the output of bellstore ca (in Go, set Config.Token or Config.TLS)", address)
	}
	return nil, nil
}

func (d *Dialer) startTLS(ctx context.Context, socket net.Conn, config *tls.Config, address string) (net.Conn, error) {
	applyTLSDefaults(config)
	if d.isForRPC {
		config.NextProtos = []string{nodeProtocol}
	}
	if config.ClientSessionCache == nil {
		config.ClientSessionCache = addressSessionCache{d.sessions, address}
	}
	encrypted := tls.Client(&tlsSocket{Conn: socket}, config)
	err := encrypted.HandshakeContext(ctx)
	// A node without a key has no certificate, and answers with an alert.
	if alert, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError && alert.Op == "remote error" && d.config.TLS == nil {
		err = auth.ErrOtherAuthority
	}
	if errors.Is(err, auth.ErrOtherAuthority) {
		err = errcode.Unauthorized.Errorf("authenticate %s: %v", address, err)
	}
	return encrypted, err
}

// addressSessionCache separates the sessions of nodes that share a TLS server name.
type addressSessionCache struct {
	shared  tls.ClientSessionCache
	address string
}

func (c addressSessionCache) Get(serverName string) (*tls.ClientSessionState, bool) {
	return c.shared.Get(serverName + " " + c.address)
}

func (c addressSessionCache) Put(serverName string, session *tls.ClientSessionState) {
	c.shared.Put(serverName+" "+c.address, session)
}
