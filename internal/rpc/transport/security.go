package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

// Security selects authentication and encryption. The zero value has neither.
type Security struct {
	// Keys is nil in a cluster without authentication, where every caller has every scope.
	Keys *auth.Keyring
	// TLS is nil for plain TCP.
	TLS *tls.Config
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
	return (&net.ListenConfig{KeepAlive: keepAliveDelay}).Listen(context.Background(), "tcp", resolved.String())
}

// TLSFiles holds the paths of PEM files. An empty CA selects the system's root certificates.
type TLSFiles struct {
	Certificate, Key, CA string
}

// LoadTLS returns a configuration for both sides of a connection, or nil if files is empty.
func LoadTLS(files TLSFiles) (*tls.Config, error) {
	if files == (TLSFiles{}) {
		return nil, nil
	}
	if (files.Certificate == "") != (files.Key == "") {
		return nil, errcode.InvalidArgument.Errorf("--tls-cert and --tls-key must be set together")
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13}
	if files.Certificate != "" {
		certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
		if err != nil {
			return nil, fmt.Errorf("load TLS certificate %s and key %s: %w", files.Certificate, files.Key, err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	if files.CA != "" {
		contents, err := os.ReadFile(files.CA)
		if err != nil {
			return nil, fmt.Errorf("read TLS CA file: %w", err)
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(contents) {
			return nil, errcode.InvalidArgument.Errorf("TLS CA file %s holds no PEM certificate", files.CA)
		}
	}
	return config, nil
}

// rejectPlainClient names the cause to a client whose TLS handshake failed because it does not use TLS.
func rejectPlainClient(handshakeErr error) {
	const message = "the node accepts only TLS connections; use https:// or --tls-ca"
	record, isPlain := errors.AsType[tls.RecordHeaderError](handshakeErr)
	if !isPlain || record.Conn == nil {
		return
	}
	// The caller closes the connection whether or not these writes succeed.
	plain := newConnection(record.Conn, record.Conn)
	if prefix := record.RecordHeader; prefix[0] == frameMarker {
		_ = plain.writeFrame(frameHeader{kind: kindError, methodID: prefix[3]}, errcode.Unauthorized.Errorf(message), Body{})
	} else {
		_, _ = fmt.Fprintf(&plain, "HTTP/1.0 400 Bad Request\r\nContent-Type: application/json\r\n\r\n"+`{"code":%q,"message":%q}`+"\n",
			errcode.InvalidArgument, message)
	}
	_ = plain.CloseWrite()
}
