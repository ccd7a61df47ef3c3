// Package tlstest creates certificates for tests, and records the bytes on their connections.
package tlstest

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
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
	return writePEMFile(t, &x509.Certificate{}, lifetime, nil)
}

// CreateCAFile is CreateExpiringPEMFile for a certificate that can issue others.
func CreateCAFile(t testing.TB, lifetime time.Duration) string {
	return writePEMFile(t, &x509.Certificate{Subject: pkix.Name{CommonName: rand.Text()}, IsCA: true, BasicConstraintsValid: true}, lifetime, nil)
}

// CreateIssuedPEMFile is CreatePEMFile for a certificate that is signed by issuerPath, a result of CreateCAFile.
func CreateIssuedPEMFile(t testing.TB, issuerPath string) string {
	issuer, err := tls.LoadX509KeyPair(issuerPath, issuerPath)
	require.NoError(t, err)
	return writePEMFile(t, &x509.Certificate{}, time.Hour, &issuer)
}

// writePEMFile creates a self-signed certificate if issuer is nil.
func writePEMFile(t testing.TB, template *x509.Certificate, lifetime time.Duration, issuer *tls.Certificate) string {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template.NotBefore, template.NotAfter, template.IPAddresses = time.Now(), time.Now().Add(lifetime), []net.IP{net.IPv4(127, 0, 0, 1)}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "node.pem")
	contents := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	return path
}
