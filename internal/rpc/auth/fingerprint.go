package auth

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// selectorSuffix ends a TLS server name that selects a CA instead of naming a host.
const selectorSuffix = ".ca." + clusterHostName

// ErrOtherAuthority means that a node did not present a certificate from the CA that the caller expects.
var ErrOtherAuthority = errcode.Unauthorized.Errorf(
	"the node does not hold the caller's cluster key: it belongs to another cluster, has no key, or has revoked this one")

// Fingerprint is the SHA-256 digest of the SubjectPublicKeyInfo of a derived CA.
type Fingerprint [sha256.Size]byte

// GetFingerprint returns the fingerprint of the signing key's CA.
func (k *Keyring) GetFingerprint() Fingerprint { return k.getKeys()[0].authority.fingerprint }

// getSelector returns the TLS server name that asks a node with several keys for a certificate from this CA.
func (f Fingerprint) getSelector() string { return hex.EncodeToString(f[:keyIDSize]) + selectorSuffix }

// NewTLSConfig returns a client configuration that accepts any node with the CA's key, on any address.
func (f Fingerprint) NewTLSConfig() *tls.Config {
	// The default verification needs the CA's certificate in advance, so VerifyConnection replaces it.
	return &tls.Config{ServerName: f.getSelector(), InsecureSkipVerify: true, VerifyConnection: f.verifyChain}
}

// verifyChain expects a leaf and its CA. crypto/tls verifies that the node holds the leaf's private key.
func (f Fingerprint) verifyChain(state tls.ConnectionState) error {
	chain := state.PeerCertificates
	if len(chain) != 2 || sha256.Sum256(chain[1].RawSubjectPublicKeyInfo) != f {
		return ErrOtherAuthority
	}
	// A session is cached only after its chain has passed this check.
	if !state.DidResume && chain[0].CheckSignatureFrom(chain[1]) != nil {
		return ErrOtherAuthority
	}
	return nil
}
