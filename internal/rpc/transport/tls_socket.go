package transport

import (
	"net"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
)

// maxRecordBatchSize is small enough for the receiver to decrypt one batch while the next is encrypted.
const maxRecordBatchSize = 128 << 10

// tlsSocket is the socket under a TLS connection. crypto/tls makes one system call per 16 KiB record;
// between startBatch and finishBatch, tlsSocket merges them.
type tlsSocket struct {
	net.Conn
	// unread holds the bytes that a server has received before it recognized TLS.
	unread []byte
	// mutex guards batch, because the reader of a multiplexed connection may send an alert during a reply.
	mutex sync.Mutex
	batch *buffer.Buffer
}

func (s *tlsSocket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		return s.Conn.Read(destination)
	}
	count := copy(destination, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

func (s *tlsSocket) startBatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch = buffer.Get(maxRecordBatchSize)
	s.batch.Bytes = s.batch.Bytes[:0]
}

func (s *tlsSocket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch == nil {
		return s.Conn.Write(record)
	}
	if len(s.batch.Bytes)+len(record) > maxRecordBatchSize {
		if err := s.flushBatch(); err != nil {
			return 0, err
		}
	}
	s.batch.Bytes = append(s.batch.Bytes, record...)
	return len(record), nil
}

func (s *tlsSocket) flushBatch() error {
	_, err := s.Conn.Write(s.batch.Bytes)
	s.batch.Bytes = s.batch.Bytes[:0]
	return err
}

func (s *tlsSocket) finishBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.flushBatch()
	s.batch.Release()
	s.batch = nil
	return err
}
