package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
)

// Security selects authentication and encryption. The zero value has neither, and works only on loopback.
type Security struct {
	// Keys is nil in a cluster without authentication, where every caller has every scope.
	Keys *auth.Keyring
	// TLS holds the operator's certificates. If it is nil, the CA that is derived from the cluster key replaces them.
	TLS *tls.Config
	// InsecureCleartext makes a server accept clear text from any address, and a client without TLS dial in clear text.
	InsecureCleartext bool
}

// checkNodeCredential fails once the key that a node has proved is removed from the key file.
func (s Security) checkNodeCredential(credential auth.Credential) error {
	if s.Keys == nil {
		return nil
	}
	return s.Keys.Authorize(credential, auth.ScopeNode)
}

func (s Security) getSigningKeyID() string {
	if s.Keys == nil {
		return ""
	}
	return s.Keys.SigningKeyID()
}

// Listen opens the TCP listener for Server.Serve. An empty host is the loopback address, and any other
// address needs security.Keys.
func Listen(address string, security Security) (net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, errcode.InvalidArgument.Errorf("listen address %q is not HOST:PORT: %v", address, err)
	}
	resolved, err := net.ResolveTCPAddr("tcp", net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port))
	if err != nil {
		return nil, fmt.Errorf("resolve listen address %q: %w", address, err)
	}
	if security.Keys == nil && !resolved.IP.IsLoopback() {
		return nil, errcode.InvalidArgument.Errorf(
			"listen address %s is not a loopback address and needs a cluster key: run bellstore keygen FILE and pass --key-file FILE", address)
	}
	if security.TLS != nil && len(security.TLS.Certificates) == 0 {
		return nil, errcode.InvalidArgument.Errorf("a node that uses TLS needs --tls-cert and --tls-key")
	}
	return ListenOn(resolved)
}

// ListenOn is Listen for a caller that has checked address itself.
func ListenOn(address *net.TCPAddr) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: tcpsocket.IdleKeepAliveDelay, Control: tcpsocket.DisablePacing}
	// Go's default is a Multipath TCP listener, whose sockets do not support all the options that a server sets.
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address.String())
}

// hasRemotePeer reports whether the bytes of socket may cross a network other than loopback.
func hasRemotePeer(socket net.Conn) bool {
	address, isTCP := socket.RemoteAddr().(*net.TCPAddr)
	return isTCP && !address.IP.IsLoopback()
}

func applyTLSDefaults(config *tls.Config) {
	config.MinVersion = tls.VersionTLS13
	// A frame is useless until it is complete, so small records would only add work.
	config.DynamicRecordSizingDisabled = true
}
