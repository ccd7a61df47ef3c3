package transport

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
)

const (
	// readBufferSize holds the header and the message of most frames. Larger reads bypass the buffer.
	readBufferSize = 512
	// progressSize is the number of bytes that a transfer must advance per progress timeout.
	progressSize  = 1 << 20
	lingerTimeout = 2 * time.Second
)

// SentPartSize is the resolution of Body.OnSentPart.
const SentPartSize = 512 << 10

// connection reads and writes frames. One goroutine at a time reads, and one writes; any goroutine may call abort.
type connection struct {
	// headerScratch spares readMessage an allocation.
	headerScratch [headerSize + extensionSize]byte

	// Conn is socket, or the TLS connection on it.
	net.Conn
	socket net.Conn
	reader *bufio.Reader
	// progressTimeout is zero on a client, where the context of the call bounds each transfer.
	progressTimeout time.Duration
	// receivedBytes counts the bytes since the read deadline was set.
	receivedBytes int
	// account is nil on a client.
	account *memoryAccount
	// replyReservation is set while a server sends a reply that holds memory.
	replyReservation *admission.Reservation
	// entry is that of the address of a client's connection, once it is used for a call.
	entry *peertable.Peer
	// transfer is set while a client receives the body of a reply.
	transfer *peertable.Transfer
	// onReplyBytes is Body.OnReplyBytes of a client's current call.
	onReplyBytes func(count int)
}

// sendError is a failure of the sender's own message or file, not of the connection.
type sendError struct {
	error
	// isPartial means that a part of the frame was sent, so the connection must be closed.
	isPartial bool
}

func newConnection(stream, socket net.Conn) connection {
	return connection{Conn: stream, socket: socket, reader: bufio.NewReaderSize(stream, readBufferSize)}
}

// abort closes the socket without a TLS alert, which could block.
func (c *connection) abort() { _ = c.socket.Close() }

func (c *connection) Read(destination []byte) (int, error) {
	if c.progressTimeout != 0 && c.receivedBytes >= progressSize {
		c.setReadTimeout(c.progressTimeout)
	}
	count, err := c.reader.Read(destination)
	if c.receivedBytes += count; c.receivedBytes%minProgressSize < count {
		c.account.recordProgress(max(count, minProgressSize))
	}
	if c.entry != nil && count > 0 {
		c.entry.RecordBytes()
	}
	if c.transfer != nil && count > 0 {
		c.transfer.RecordBytes(count)
	}
	if c.onReplyBytes != nil && count > 0 {
		c.onReplyBytes(count)
	}
	return count, err
}

// setReadTimeout ignores the error of a closed connection, which the next read reports.
func (c *connection) setReadTimeout(timeout time.Duration) {
	c.receivedBytes = 0
	_ = c.SetReadDeadline(time.Now().Add(timeout))
}

func (c *connection) extendWriteDeadline() {
	if c.progressTimeout != 0 {
		_ = c.SetWriteDeadline(time.Now().Add(c.progressTimeout))
	}
}

// clearDeadlines prepares c for a protocol that sets its own deadlines.
func (c *connection) clearDeadlines() {
	c.progressTimeout = 0
	_ = c.SetDeadline(time.Time{})
}

func (c *connection) readHeader() (frameHeader, error) {
	encoded, err := c.reader.Peek(headerSize)
	if err != nil {
		return frameHeader{}, err
	}
	header, err := parseHeader((*[headerSize]byte)(encoded))
	if err == nil && encoded[1] == extendedVersion {
		if encoded, err = c.reader.Peek(headerSize + extensionSize); err == nil {
			err = header.parseExtension(encoded[headerSize:])
		}
	}
	if err == nil {
		_, err = c.reader.Discard(len(encoded))
	}
	return header, err
}

func (c *connection) readBuffer(size int64) (*buffer.Buffer, error) {
	contents := buffer.Get(int(size))
	if _, err := io.ReadFull(c, contents.Bytes); err != nil {
		contents.Release()
		return nil, err
	}
	return contents, nil
}

// readMessage reads and verifies the message that follows header. After an error, c is no longer usable.
func (c *connection) readMessage(header frameHeader) (*buffer.Buffer, error) {
	message, err := c.readBuffer(header.messageSize)
	if err == nil && header.computeChecksum(c.headerScratch[:], message.Bytes) != header.checksum {
		message.Release()
		return nil, fmt.Errorf("frame of method %d with a message of %d bytes fails its checksum", header.methodID, header.messageSize)
	}
	return message, err
}

// writeFrame sends one frame. It does not release body.
func (c *connection) writeFrame(header frameHeader, message any, body Body) error {
	encoder := encoderPool.Get().(*frameEncoder)
	defer encoder.release()
	if err := encoder.encodeFrame(header, message, body); err != nil {
		return &sendError{error: err}
	}
	return c.writeEncodedFrame(encoder, body)
}

func (c *connection) writeEncodedFrame(encoder *frameEncoder, body Body) error {
	if socket, isTCP := c.socket.(*tcpsocket.Socket); isTCP && !body.isEmpty() {
		socket.PaceIfLossy()
	}
	plain, isPlain := c.Conn.(*tcpsocket.Socket)
	if file, isOSFile := body.Section.File.(syscall.Conn); isOSFile && isPlain && body.Section.Length >= minSendfileSize {
		return c.writeWithSendfile(plain, encoder.parts, file, body.Section)
	}
	if body.Section.Length > 0 {
		return c.writeWithCopy(encoder, body.Section)
	}
	if body.OnSentPart != nil {
		return c.writeAndReport(encoder.parts, body.OnSentPart)
	}
	return c.writeParts(encoder.parts)
}

func (c *connection) writeAndReport(parts [][]byte, onSentPart func()) error {
	for _, part := range parts {
		for chunk := range slices.Chunk(part, SentPartSize) {
			if err := c.writeParts([][]byte{chunk}); err != nil {
				return err
			}
			onSentPart()
		}
	}
	return nil
}

// writeParts sends parts in one vectored write, unless they need more than one progress deadline.
func (c *connection) writeParts(parts [][]byte) (err error) {
	if encrypted, isEncrypted := c.Conn.(*tls.Conn); isEncrypted {
		socket := encrypted.NetConn().(*tlsSocket)
		if err := socket.startBatch(sumLengths(parts)); err != nil {
			return err
		}
		defer func() { err = cmp.Or(err, socket.finishBatch()) }()
	}
	if plain, isPlain := c.Conn.(*tcpsocket.Socket); isPlain && (c.progressTimeout == 0 || sumLengths(parts) <= progressSize) {
		c.extendWriteDeadline()
		return plain.WriteParts(parts)
	}
	for _, part := range parts {
		for chunk := range slices.Chunk(part, progressSize) {
			c.extendWriteDeadline()
			if _, err := c.Write(chunk); err != nil {
				return err
			}
			if len(chunk) >= minProgressSize {
				c.account.recordProgress(len(chunk))
			}
			if c.replyReservation != nil {
				c.replyReservation.RecordProgress(len(chunk))
			}
		}
	}
	return nil
}

// CloseWrite is called by net/http before it closes a connection with an unread request body. Discarding
// that body for lingerTimeout lets a client that reads only after it has written see the response.
func (c *connection) CloseWrite() error {
	if closer, isSupported := c.Conn.(interface{ CloseWrite() error }); isSupported {
		if err := closer.CloseWrite(); err != nil {
			return err
		}
	}
	// A background read of net/http may still use receivedBytes, which setReadTimeout would write.
	_ = c.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, err := io.Copy(io.Discard, c.socket)
	return err
}
