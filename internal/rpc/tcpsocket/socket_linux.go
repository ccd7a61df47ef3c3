package tcpsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxTransferSize bounds the bytes of one system call, because the scheduler cannot preempt a raw one.
const maxTransferSize = 1 << 20

// Socket is a TCP connection whose reads and writes are raw system calls. The socket is non-blocking,
// so they never sleep. An ordinary system call wakes the runtime's monitor thread, which then polls and
// hands the processor to another thread. See journal/direct-reads.md.
type Socket struct {
	*net.TCPConn
	Raw      syscall.RawConn
	receiver socketReceiver
	sender   socketSender
	// isPaced is set once the socket uses the host's BBR. The counts are those of the last sample of PaceIfLossy.
	isPaced                              bool
	checkedLossCount, checkedPacketCount uint32
	// lossCallback is checkLoss, whose closure would be allocated for each call.
	lossCallback func(descriptor uintptr)
}

// Wrap returns a *Socket if socket is a TCP connection, and selects its congestion control.
func Wrap(socket net.Conn) net.Conn {
	plain, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket
	}
	s := &Socket{TCPConn: plain}
	// SyscallConn fails only on a nil connection.
	s.Raw, _ = plain.SyscallConn()
	s.receiver.callback, s.sender.callback, s.lossCallback = s.receiver.receiveBytes, s.sender.sendParts, s.checkLoss
	s.restorePacing()
	return s
}

// setKeepAlive ignores the errors of a closed socket, which its next read reports.
func (s *Socket) setKeepAlive(config net.KeepAliveConfig) {
	// Unlike config.Count, TCP_USER_TIMEOUT also bounds the retransmissions of a request.
	_ = s.Raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(AcknowledgementTimeout.Milliseconds()))
	})
	_ = s.SetKeepAliveConfig(config)
}

// socketReceiver holds the state of a Read. A closure would be allocated for each call.
type socketReceiver struct {
	mutex       sync.Mutex
	callback    func(descriptor uintptr) (isDone bool)
	destination []byte
	count       int
	errno       syscall.Errno
}

func (s *Socket) Read(destination []byte) (int, error) {
	if len(destination) == 0 {
		return 0, nil
	}
	r := &s.receiver
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.destination = destination[:min(len(destination), maxTransferSize)]
	err := s.Raw.Read(r.callback)
	r.destination = nil
	if err := s.convertError("read", err, r.errno); err != nil {
		return 0, err
	}
	if r.count == 0 {
		return 0, io.EOF
	}
	return r.count, nil
}

func (r *socketReceiver) receiveBytes(descriptor uintptr) (isDone bool) {
	for r.errno = unix.EINTR; r.errno == unix.EINTR; {
		r.count, r.errno = receiveRaw(descriptor, r.destination)
	}
	return r.errno != unix.EAGAIN
}

// socketSender holds the state of a write.
type socketSender struct {
	mutex    sync.Mutex
	callback func(descriptor uintptr) (isDone bool)
	// The unsent bytes are those of current, and then those of parts.
	current []byte
	parts   [][]byte
	flags   int
	count   int
	errno   syscall.Errno
}

func (s *Socket) Write(data []byte) (int, error) { return s.SendAll(data, nil, 0) }

// WriteParts sends parts in as few system calls as possible.
func (s *Socket) WriteParts(parts [][]byte) error {
	_, err := s.SendAll(nil, parts, 0)
	return err
}

// SendAll sends first and then parts, with the given flags of sendmsg.
func (s *Socket) SendAll(first []byte, parts [][]byte, flags int) (int, error) {
	w := &s.sender
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.current, w.parts, w.flags, w.count, w.errno = first, parts, flags|unix.MSG_NOSIGNAL, 0, 0
	err := s.Raw.Write(w.callback)
	w.current, w.parts = nil, nil
	return w.count, s.convertError("write", err, w.errno)
}

func (w *socketSender) sendParts(descriptor uintptr) (isDone bool) {
	for w.skipBytes(0); len(w.current) > 0; {
		var count int
		switch count, w.errno = sendRaw(descriptor, w.current, w.parts, w.flags); w.errno {
		case 0:
			w.skipBytes(count)
		case unix.EINTR:
		default:
			return w.errno != unix.EAGAIN
		}
	}
	return true
}

// skipBytes records count bytes as sent. It leaves w.current empty only if no byte remains.
func (w *socketSender) skipBytes(count int) {
	w.count += count
	for count >= len(w.current) && len(w.parts) > 0 {
		count -= len(w.current)
		w.current, w.parts = w.parts[0], w.parts[1:]
	}
	w.current = w.current[count:]
}

// convertError returns the error that a net.TCPConn would, because net/http inspects its type and Op.
func (s *Socket) convertError(operation string, pollErr error, errno syscall.Errno) error {
	var cause error
	switch {
	case pollErr != nil:
		cause = errors.Unwrap(pollErr)
	case errno != 0:
		cause = os.NewSyscallError(operation, errno)
	default:
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: cause}
}
