package transport

import (
	"cmp"
	"context"
	"errors"
	"io"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// minSendfileSize is the section length below which pread and sendmsg cost less than sendfile.
const minSendfileSize = 16 << 10

// writeWithSendfile sends parts and then section. Control keeps the descriptor open without
// serializing readers, so a concurrent Close either fails the frame before its first byte or is deferred.
func (c *connection) writeWithSendfile(socket *tcpsocket.Socket, parts [][]byte, file syscall.Conn, section vfs.Section) error {
	transfer := &fileTransfer{connection: c, socket: socket, parts: parts, section: vfs.SectionSender{Section: section}}
	rawFile, err := file.SyscallConn()
	if err == nil {
		err = rawFile.Control(transfer.sendFrame)
	}
	if err != nil {
		return newSectionError(section, err, false)
	}
	return transfer.err
}

// fileTransfer holds the unsent remainder of a frame.
type fileTransfer struct {
	connection *connection
	socket     *tcpsocket.Socket
	parts      [][]byte
	section    vfs.SectionSender
	// sentBytes counts the bytes since the write deadline was set.
	sentBytes int
	err       error
}

func (t *fileTransfer) sendFrame(fileDescriptor uintptr) {
	t.section.Descriptor = int(fileDescriptor)
	// After the header is sent, a short file could only be reported by closing the connection.
	if size, err := t.section.GetFileSize(); err != nil || size < t.section.Offset+t.section.Length {
		t.err = newSectionError(t.section.Section, cmp.Or(err, io.EOF), false)
		return
	}
	t.connection.extendWriteDeadline()
	// With MSG_MORE, the header shares a packet with the section.
	if _, t.err = t.socket.SendAll(nil, t.parts, unix.MSG_MORE); t.err != nil {
		return
	}
	for end := t.section.Offset + t.section.Length; ; {
		t.section.Length = min(end-t.section.Offset, vfs.MaxLoadSize)
		if err := t.socket.Raw.Write(t.fillSocket); err != nil {
			t.err = err
		}
		if t.err != nil || t.section.Offset == end {
			return
		}
		// The first part was loaded before the header. The others cannot be refused, and sendfile reports their errors.
		_ = vfs.Section{File: t.section.File, Offset: t.section.Offset, Length: end - t.section.Offset, Class: ioscheduler.Required}.Load(context.Background())
	}
}

// fillSocket writes until t.section is sent, or has failed. It returns false if the socket is full.
func (t *fileTransfer) fillSocket(socketDescriptor uintptr) (isDone bool) {
	for t.section.Length > 0 {
		err := t.sendSection(int(socketDescriptor))
		if errors.Is(err, unix.EAGAIN) {
			return false
		}
		if err != nil && !errors.Is(err, unix.EINTR) {
			t.err = err
			break
		}
	}
	return true
}

func (t *fileTransfer) sendSection(socketDescriptor int) error {
	count, err := t.section.Send(socketDescriptor)
	if errors.Is(err, unix.EIO) || err == nil && count == 0 {
		return newSectionError(t.section.Section, cmp.Or(err, io.EOF), true)
	}
	if err != nil {
		return err
	}
	if t.sentBytes += count; t.sentBytes >= progressSize {
		t.sentBytes = 0
		t.connection.extendWriteDeadline()
		t.connection.account.recordProgress(progressSize)
	}
	return nil
}
