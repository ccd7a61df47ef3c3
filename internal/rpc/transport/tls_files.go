package transport

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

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
		if leaf, now := certificate.Leaf, time.Now().UTC(); now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
			return nil, errcode.InvalidArgument.Errorf("TLS certificate %s is expired or not yet valid: it is valid from %s to %s, and the time is %s",
				files.Certificate, leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339), now.Format(time.RFC3339))
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	if files.CA != "" {
		contents, err := os.ReadFile(files.CA)
		if err != nil {
			return nil, fmt.Errorf("read TLS CA file: %w", err)
		}
		// A byte order mark would hide the certificate that follows it, also in a concatenation of files.
		contents = bytes.ReplaceAll(contents, []byte("\ufeff"), nil)
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(contents) {
			return nil, errcode.InvalidArgument.Errorf("TLS CA file %s holds no PEM certificate", files.CA)
		}
	}
	return config, nil
}

// GetSecondsUntilExpiry returns the remaining validity of the operator's certificate chain, or +Inf if there is none.
func (s Security) GetSecondsUntilExpiry() float64 {
	if s.TLS == nil {
		return math.Inf(1)
	}
	chain := s.TLS.Certificates[0]
	expiry := chain.Leaf.NotAfter.Unix()
	intermediates := x509.NewCertPool()
	for _, encoded := range chain.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(encoded); err == nil {
			expiry = min(expiry, intermediate.NotAfter.Unix())
			intermediates.AddCert(intermediate)
		}
	}
	if s.TLS.RootCAs != nil {
		expiry = min(expiry, getTrustExpiry(chain.Leaf, intermediates, s.TLS.RootCAs))
	}
	return float64(expiry - time.Now().Unix())
}

// getTrustExpiry returns the Unix time until which some chain from leaf to roots is valid, or math.MaxInt64 if none is known.
func getTrustExpiry(leaf *x509.Certificate, intermediates, roots *x509.CertPool) int64 {
	chains, err := leaf.Verify(x509.VerifyOptions{Intermediates: intermediates, Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
	if invalid, found := errors.AsType[x509.CertificateInvalidError](err); found && invalid.Reason == x509.Expired {
		return invalid.Cert.NotAfter.Unix()
	} else if err != nil {
		return math.MaxInt64
	}
	var expiry int64
	for _, chain := range chains {
		earliest := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		expiry = max(expiry, earliest.NotAfter.Unix())
	}
	return expiry
}
