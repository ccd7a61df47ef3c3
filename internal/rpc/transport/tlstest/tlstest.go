// Package tlstest creates certificates for tests, and records the bytes on their connections.
package tlstest

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// CreatePEMFile returns the path of a file that holds a self-signed certificate for 127.0.0.1 and its
// private key. It serves as the certificate, the key and the CA.
func CreatePEMFile(t testing.TB) string { return CreateExpiringPEMFile(t, time.Hour) }

// CreateExpiringPEMFile is CreatePEMFile for a certificate that is valid for lifetime.
func CreateExpiringPEMFile(t testing.TB, lifetime time.Duration) string {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{NotBefore: time.Now(), NotAfter: time.Now().Add(lifetime), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "node.pem")
	contents := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	return path
}
