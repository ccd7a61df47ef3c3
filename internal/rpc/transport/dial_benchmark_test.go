package transport

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkDial times both ends of a dial and its first call. Run it on one core.
func BenchmarkDial(b *testing.B) {
	keys := createKeyring(b)
	server := startServer(b, ServerConfig{Security: Security{Keys: keys}})
	for _, variant := range []struct {
		name                 string
		isCleartext, resumes bool
		curves               []tls.CurveID
	}{
		{name: "cleartext", isCleartext: true},
		{name: "full"},
		{name: "resumed", resumes: true},
		{name: "resumed-without-ML-KEM", resumes: true, curves: []tls.CurveID{tls.X25519}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			var config ClientConfig
			if !variant.isCleartext {
				config.TLS = keys.GetFingerprint().NewTLSConfig()
				config.TLS.CurvePreferences, config.TLS.SessionTicketsDisabled = variant.curves, !variant.resumes
			}
			client := newTestClient(b, config)
			for b.Loop() {
				_, err := readMethod.CallOnNewConnection(b.Context(), client, server.peer, nil)
				require.NoError(b, err)
			}
		})
	}
}
