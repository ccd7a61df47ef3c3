package transport

import (
	"crypto/tls"
	"net"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
)

const (
	// maxRecordBatchSize is small enough for the receiver to decrypt one batch while the next is encrypted.
	maxRecordBatchSize = 128 << 10
	// batchOverhead holds the headers and the tags of the records of one batch.
	batchOverhead = 1 << 10
)

// tlsSocket is the socket under a TLS connection. crypto/tls makes one system call per 16 KiB record;
// between startBatch and finishBatch, tlsSocket merges them.
type tlsSocket struct {
	net.Conn
	// unread holds the bytes that a server has received before it recognized TLS.
	unread []byte
	// account is nil on a client.
	account *memoryAccount
	// pendingSize is the number of received bytes that have yielded no plaintext yet, and that crypto/tls thus holds.
	pendingSize int
	// inputSize is the charged size of the input buffers of crypto/tls, which never shrink.
	inputSize int
	// handshakeSize is the charge of the handshake while that runs, and otherwise zero.
	handshakeSize int64
	// mutex guards batch, because the reader of a multiplexed connection may send an alert during a reply.
	mutex     sync.Mutex
	batch     *buffer.Buffer
	batchSize int
}

// plaintextReader reads the TLS connection on socket.
type plaintextReader struct {
	*tls.Conn
	socket *tlsSocket
}

func (r plaintextReader) Read(destination []byte) (int, error) {
	count, err := r.Conn.Read(destination)
	if count > 0 {
		r.socket.pendingSize = 0
	}
	return count, err
}

// Read gets the free part of the record buffer of crypto/tls. A second buffer collects handshake messages, and grows by doubling.
func (s *tlsSocket) Read(destination []byte) (count int, err error) {
	if size := len(destination) + 2*s.pendingSize; s.account != nil && size > s.inputSize {
		err, s.inputSize = s.account.chargeMemory(int64(size-s.inputSize)), size
	}
	switch {
	case err != nil:
		return 0, err
	case len(s.unread) == 0:
		count, err = s.Conn.Read(destination)
	default:
		if count = copy(destination, s.unread); count < len(s.unread) {
			s.unread = s.unread[count:]
		} else {
			s.unread = nil
		}
	}
	if s.pendingSize += count; s.handshakeSize > 0 && err == nil {
		s.handshakeSize += handshakeFactor * int64(count)
		err = s.account.chargeMemory(handshakeFactor * int64(count))
	}
	return count, err
}

// startBatch precedes the writes of size bytes of plaintext. The caller calls finishBatch unless it fails.
func (s *tlsSocket) startBatch(size int64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batchSize = int(min(size+batchOverhead, maxRecordBatchSize))
	if err := s.account.chargeMemory(s.getBatchCharge()); err != nil {
		return err
	}
	s.batch = buffer.Get(s.batchSize)
	s.batch.Bytes = s.batch.Bytes[:0]
	return nil
}

// getBatchCharge includes the record that crypto/tls holds during a write.
func (s *tlsSocket) getBatchCharge() int64 {
	return int64(s.batchSize + min(s.batchSize, maxRecordSize))
}

func (s *tlsSocket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch == nil {
		return s.Conn.Write(record)
	}
	if len(s.batch.Bytes)+len(record) > s.batchSize {
		if err := s.flushBatch(); err != nil {
			return 0, err
		}
	}
	s.batch.Bytes = append(s.batch.Bytes, record...)
	return len(record), nil
}

func (s *tlsSocket) flushBatch() error {
	count, err := s.Conn.Write(s.batch.Bytes)
	if count >= minProgressSize {
		s.account.recordProgress(0) // The writer of the plaintext counts the bytes.
	}
	s.batch.Bytes = s.batch.Bytes[:0]
	return err
}

func (s *tlsSocket) finishBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.flushBatch()
	s.batch.Release()
	s.batch = nil
	s.account.releaseMemory(s.getBatchCharge())
	return err
}
