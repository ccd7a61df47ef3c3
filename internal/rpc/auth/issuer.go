package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
)

const (
	// clusterHostName is in every leaf, for proxies that verify one name for all their servers.
	clusterHostName = "bellstore.internal"
	maxHostNameSize = 253
	// maxLeafCount bounds the cache, whose keys callers choose.
	maxLeafCount = 256
)

// Issuer issues the leaf certificates of one node on demand, and keeps them only in memory.
type Issuer struct {
	keys           *Keyring
	advertisedHost string

	mutex  sync.Mutex
	leaves map[leafKey]*tls.Certificate
}

type leafKey struct {
	authority             *authority
	serverName, localHost string
}

// NewIssuer returns an issuer that follows the changes of keys. advertisedAddress is HOST:PORT or empty.
func NewIssuer(keys *Keyring, advertisedAddress string) *Issuer {
	advertisedHost, _, _ := net.SplitHostPort(advertisedAddress)
	return &Issuer{keys: keys, advertisedHost: advertisedHost, leaves: map[leafKey]*tls.Certificate{}}
}

// SelectsAuthority reports whether the caller verifies the node by a Fingerprint, and not by its host name.
func SelectsAuthority(hello *tls.ClientHelloInfo) bool {
	return strings.HasSuffix(hello.ServerName, selectorSuffix)
}

// GetCertificate returns a leaf for the name or address that the caller has dialed. It is from the CA that
// the caller selects if the node has that key, and otherwise from that of the signing key.
func (i *Issuer) GetCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	keys := i.keys.getKeys()
	index := slices.IndexFunc(keys, func(key clusterKey) bool { return key.authority.fingerprint.getSelector() == hello.ServerName })
	request := leafKey{authority: keys[max(index, 0)].authority}
	if len(hello.ServerName) <= maxHostNameSize && !SelectsAuthority(hello) {
		request.serverName = hello.ServerName
		// A caller that dials an IP address sends no server name.
		request.localHost, _, _ = net.SplitHostPort(hello.Conn.LocalAddr().String())
	}
	i.mutex.Lock()
	leaf := i.leaves[request]
	i.mutex.Unlock()
	if leaf != nil {
		return leaf, nil
	}
	leaf, err := request.authority.issueLeaf(clusterHostName, i.advertisedHost, request.serverName, request.localHost)
	if err != nil {
		return nil, err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.leaves) >= maxLeafCount {
		clear(i.leaves)
	}
	i.leaves[request] = leaf
	return leaf, nil
}

// issueLeaf returns a chain of a new leaf and the CA. Each of hosts is a name, an IP address or empty.
func (a *authority) issueLeaf(hosts ...string) (*tls.Certificate, error) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "bellstore node"}, NotBefore: validityStart, NotAfter: validityEnd,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if address, err := netip.ParseAddr(host); err == nil {
			template.IPAddresses = append(template.IPAddresses, address.AsSlice())
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.certificate, privateKey.Public(), a.privateKey)
	if err != nil {
		return nil, err
	}
	return &tls.Certificate{Certificate: [][]byte{encoded, a.certificate.Raw}, PrivateKey: privateKey}, nil
}
