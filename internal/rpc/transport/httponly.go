package transport

import (
	"crypto/tls"
	"net"
	"net/http"

	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
)

// NewHTTPServer returns a Server for a protocol other than that of the nodes, with the same limits of connections and headers.
// It serves no RPC, leaves paths unchanged and abandoned requests to its handler, and accepts the TLS versions of config.TLS. Without
// that, it accepts clear text from any address. Of options, it uses the timeouts and ConnContext.
func NewHTTPServer(config ServerConfig, options *http.Server) *Server {
	config.InsecureCleartext = config.TLS == nil
	s := NewServer(config)
	if s.httpOptions, s.isHTTPOnly = options, true; config.TLS != nil {
		s.tlsConfig.MinVersion = config.TLS.MinVersion
	}
	return s
}

// IsAbandoned asks the kernel whether the client has closed an argument of ConnContext. The context of a request learns that only later.
func IsAbandoned(accepted net.Conn) bool {
	plain, isTCP := accepted.(*httpConnection).socket.(*tcpsocket.Socket)
	return isTCP && plain.IsAbandoned(0)
}

// setTLSState sets Request.TLS, which net/http does only for a connection that it has encrypted itself.
func setTLSState(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if encrypted, isEncrypted := getHTTPConnection(request).Conn.(*tls.Conn); isEncrypted {
			request.TLS = new(encrypted.ConnectionState())
		}
		handler.ServeHTTP(writer, request)
	})
}
