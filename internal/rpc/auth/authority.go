package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"math/big"
	"time"
)

// authorityLabel is the HKDF info. A change of it, or of the CA's subject, invalidates all tokens and exported CAs.
const authorityLabel = "bellstore certificate authority"

// Derived certificates are valid at any time, so no clock can fail a handshake. An expiry would protect
// nothing: a leaf's private key exists only in a process that also holds the cluster key.
var (
	validityStart = time.Unix(0, 0)
	// validityEnd means "no expiry" in RFC 5280, section 4.1.2.5.
	validityEnd = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// authority is the certificate authority of one cluster key.
type authority struct {
	certificate *x509.Certificate
	privateKey  *ecdsa.PrivateKey
	fingerprint Fingerprint
}

// deriveAuthority returns the same CA for secret on every machine. It uses P-256, because browsers refuse Ed25519.
func deriveAuthority(secret []byte) (*authority, error) {
	scalar, err := hkdf.Key(sha256.New, secret, nil, authorityLabel, keySize)
	if err != nil {
		return nil, err
	}
	// One scalar in 2^32 exceeds the order of the curve.
	privateKey, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
	if err != nil {
		return nil, fmt.Errorf("the key yields no certificate authority; replace it with bellstore keygen: %w", err)
	}
	publicKeyInfo, err := x509.MarshalPKIXPublicKey(privateKey.Public())
	if err != nil {
		return nil, err
	}
	fingerprint := Fingerprint(sha256.Sum256(publicKeyInfo))
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), NotBefore: validityStart, NotAfter: validityEnd,
		Subject: pkix.Name{CommonName: "bellstore CA " + hex.EncodeToString(fingerprint[:keyIDSize])},
		// The default identifier depends on the Go version.
		SubjectKeyId: fingerprint[:keyIDSize],
		KeyUsage:     x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	// Without a source of randomness, the signature is the deterministic one of RFC 6979.
	encoded, err := x509.CreateCertificate(nil, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return &authority{certificate: certificate, privateKey: privateKey, fingerprint: fingerprint}, err
}

// ExportAuthorities returns the CA certificate of every key as PEM, that of the signing key first. It holds no secret.
func (k *Keyring) ExportAuthorities() (bundle []byte) {
	for _, key := range k.getKeys() {
		bundle = append(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: key.authority.certificate.Raw})...)
	}
	return bundle
}
