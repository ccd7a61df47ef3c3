package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
)

// tlsMarker is the record type that starts a TLS handshake. No HTTP request and no frame starts with it.
const tlsMarker = 0x16

// nodeProtocol is the ALPN name that RPC clients offer. No server selects it, and it grants no access.
const nodeProtocol = "bellstore-node"

// newServerTLSConfig presents the operator's certificate, if there is one, to callers that verify a host name.
// Without that and a key, every handshake ends in an alert.
func newServerTLSConfig(config ServerConfig) *tls.Config {
	serverTLS := new(tls.Config)
	if config.TLS != nil {
		serverTLS = config.TLS.Clone()
	}
	applyTLSDefaults(serverTLS)
	if config.Keys != nil {
		issuer := auth.NewIssuer(config.Keys, config.Address)
		serverTLS.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if config.TLS != nil && !auth.SelectsAuthority(hello) {
				return nil, nil // Selects serverTLS.Certificates.
			}
			return issuer.GetCertificate(hello)
		}
	}
	return serverTLS
}

// negotiateSecurity starts TLS if the caller does, and refuses clear text that is not allowed. It returns the
// first byte of the caller's protocol, which stays unread.
func (c *serverConnection) negotiateSecurity() (firstByte byte, err error) {
	prefix, err := c.reader.Peek(1)
	if err != nil {
		return 0, err
	}
	if prefix[0] != tlsMarker {
		if reason := c.checkCleartextPolicy(); reason != "" {
			return 0, c.refuseCleartext(prefix[0], reason)
		}
		return prefix[0], nil
	}
	received, _ := c.reader.Peek(c.reader.Buffered())
	if !c.admitHandshake(received) {
		return 0, io.ErrUnexpectedEOF
	}
	if err := c.runHandshake(received); err != nil {
		return 0, err
	}
	if prefix, err = c.reader.Peek(1); err != nil {
		return 0, err
	}
	return prefix[0], nil
}

// runHandshake takes the start of a ClientHello, which c.reader has buffered.
func (c *serverConnection) runHandshake(received []byte) error {
	if err := c.account.chargeMemory(tlsCharge + handshakeCharge); err != nil {
		return err
	}
	socket := &tlsSocket{Conn: c.socket, unread: bytes.Clone(received), account: c.account, inputSize: tlsInputAllowance, handshakeSize: handshakeCharge}
	encrypted := tls.Server(socket, c.server.tlsConfig)
	c.Conn = encrypted
	c.reader.Reset(plaintextReader{encrypted, socket})
	err := encrypted.Handshake()
	// crypto/tls keeps strings of a ClientHello, such as the server name, beside its buffers.
	c.account.releaseMemory(socket.handshakeSize - int64(max(socket.pendingSize-usualHandshakeSize, 0))*5/4)
	socket.handshakeSize, socket.pendingSize = 0, 0
	return err
}

// admitHandshake takes the start of a ClientHello, whose parsing would double the cost of a handshake that waits. The dials of RPC
// clients are not paced: admitted requests wait for them, and one that times out turns this server's reads into reconstructions.
func (c *serverConnection) admitHandshake(received []byte) (mayStart bool) {
	// After a pause, most connections in the backlog are abandoned.
	plain, isTCP := c.socket.(*tcpsocket.Socket)
	isAbandoned := func() bool { return isTCP && plain.IsClosedByPeer() }
	if bytes.Contains(received, []byte(nodeProtocol)) {
		return !isAbandoned()
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.progressTimeout)
	defer cancel()
	return c.server.config.Admission.PaceHandshake(ctx, isAbandoned)
}

// checkCleartextPolicy returns the empty string if c may carry clear text.
func (c *serverConnection) checkCleartextPolicy() string {
	switch config := c.server.config; {
	case config.InsecureCleartext:
	case config.TLS != nil:
		return "the node accepts only TLS connections; use https:// or --tls-ca"
	case hasRemotePeer(c.socket):
		return "the node accepts clear text only on loopback: use TLS (https://) and trust the output of bellstore ca, or run all nodes with --insecure-cleartext"
	}
	return ""
}

// refuseCleartext sends reason in the caller's protocol, and returns it as an error.
func (c *serverConnection) refuseCleartext(firstByte byte, reason string) error {
	refusal := errcode.Unauthorized.Errorf("%s", reason)
	// The connection is closed whether or not these writes succeed.
	if firstByte != frameMarker {
		_, _ = fmt.Fprintf(c, "HTTP/1.0 400 Bad Request\r\nContent-Type: application/json\r\n\r\n"+`{"code":%q,"message":%q}`+"\n",
			errcode.InvalidArgument, reason)
	} else if header, err := c.readHeader(); err == nil {
		_ = c.writeError(header, refusal)
	}
	_ = c.CloseWrite()
	return refusal
}
