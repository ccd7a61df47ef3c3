package transport

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/tlstest"
)

type countingSocket struct {
	net.Conn
	writeCount int
}

func (s *countingSocket) Write(data []byte) (int, error) {
	s.writeCount++
	return s.Conn.Write(data)
}

func TestHTTPSResponseNeedsOneWritePerBatchOfRecords(t *testing.T) {
	path := tlstest.CreatePEMFile(t)
	config, err := LoadTLS(TLSFiles{Certificate: path, Key: path, CA: path})
	require.NoError(t, err)
	serverEnd, clientEnd := net.Pipe()
	defer serverEnd.Close()
	body, received := generateBytes(300_000), make(chan []byte)
	go func() {
		contents, _ := io.ReadAll(io.LimitReader(tls.Client(clientEnd, &tls.Config{RootCAs: config.RootCAs, ServerName: "127.0.0.1"}), int64(len(body))))
		received <- contents
	}()
	socket := &countingSocket{Conn: serverEnd}
	encrypted := tls.Server(&tlsSocket{Conn: socket}, config)
	require.NoError(t, encrypted.Handshake())
	socket.writeCount = 0
	_, err = (&serverConnection{connection: newConnection(encrypted, socket)}).Write(body)
	require.NoError(t, err)
	require.Equal(t, body, <-received)
	require.Equal(t, 3, socket.writeCount)
}
