package transport

import (
	"cmp"
	"crypto/tls"
)

// maxRecordSize is the most that one TLS record holds.
const maxRecordSize = 16 << 10

// Write serves net/http and streams. It merges the TLS records of data, as writeParts does for a frame.
func (c *serverConnection) Write(data []byte) (count int, err error) {
	if encrypted, isEncrypted := c.Conn.(*tls.Conn); isEncrypted && len(data) > maxRecordSize {
		socket := encrypted.NetConn().(*tlsSocket)
		if err := socket.startBatch(int64(len(data))); err != nil {
			return 0, err
		}
		defer func() { err = cmp.Or(err, socket.finishBatch()) }()
	}
	if count, err = c.Conn.Write(data); count >= minProgressSize {
		c.account.recordProgress(count)
	}
	return count, err
}
