package auth

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"net"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type boundConn struct{ net.Conn }

func (boundConn) LocalAddr() net.Addr {
	return &net.TCPAddr{IP: net.ParseIP("2001:db8::1"), Zone: "eth0"}
}

func issueChain(t *testing.T, issuer *Issuer, serverName string) (chain []*x509.Certificate) {
	leaf, err := issuer.GetCertificate(&tls.ClientHelloInfo{ServerName: serverName, Conn: boundConn{}})
	require.NoError(t, err)
	for _, encoded := range leaf.Certificate {
		certificate, err := x509.ParseCertificate(encoded)
		require.NoError(t, err)
		chain = append(chain, certificate)
	}
	return chain
}

// The expected values were derived from oldKey. If they change, issued tokens and exported CAs stop working.
func TestAuthorityGoldenBytes(t *testing.T) {
	keys, err := loadKeys(t, oldKey)
	require.NoError(t, err)
	expected, err := os.ReadFile("testdata/ca.crt")
	require.NoError(t, err)
	require.Equal(t, string(expected), string(keys.ExportAuthorities()))
	token, _ := issueCredential(t, keys)
	fingerprint, found := ReadFingerprint(token)
	require.True(t, found)
	require.Equal(t, "f8ba9807dd7428480987614db422c0f0b8b2537f25099176403df1cb5b985fb3", hex.EncodeToString(fingerprint[:]))
}

func TestLeafIsValidForTheDialedHostsAtAnyTime(t *testing.T) {
	keys, err := loadKeys(t, oldKey)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(keys.ExportAuthorities()))
	leaf := issueChain(t, NewIssuer(keys, "192.0.2.7:9300"), "photos.example")[0]
	for _, host := range []string{clusterHostName, "192.0.2.7", "photos.example", "2001:db8::1"} {
		for _, now := range []time.Time{time.Unix(0, 0), time.Now().AddDate(100, 0, 0)} {
			_, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host, CurrentTime: now})
			require.NoError(t, err)
		}
	}
}

func TestFingerprintAcceptsOnlyALeafThatItsCASigned(t *testing.T) {
	keys, err := loadKeys(t, oldKey+"\n"+newKey)
	require.NoError(t, err)
	issuer, fingerprint := NewIssuer(keys, ""), keys.getKeys()[1].authority.fingerprint
	selected, other := issueChain(t, issuer, fingerprint.getSelector()), issueChain(t, issuer, "")
	require.NoError(t, fingerprint.verifyChain(tls.ConnectionState{PeerCertificates: selected}))
	for _, chain := range [][]*x509.Certificate{other, selected[:1], {other[0], selected[1]}} {
		require.ErrorIs(t, fingerprint.verifyChain(tls.ConnectionState{PeerCertificates: chain}), ErrOtherAuthority)
	}
}

func TestLeafCacheIsBounded(t *testing.T) {
	keys, err := loadKeys(t, oldKey)
	require.NoError(t, err)
	issuer := NewIssuer(keys, "")
	require.Equal(t, issueChain(t, issuer, "host")[0].Raw, issueChain(t, issuer, "host")[0].Raw)
	for index := range maxLeafCount {
		issueChain(t, issuer, "host"+strconv.Itoa(index))
	}
	require.LessOrEqual(t, len(issuer.leaves), maxLeafCount)
}
