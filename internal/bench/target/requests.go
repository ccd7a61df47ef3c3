package target

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/bench/traffic"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

const (
	// A stalled client has Ethernet's segment size and a small window. The defaults of the loopback
	// interface would let the kernel buffer a whole photo.
	stalledSegmentSize = 1460
	stalledBufferSize  = 4096
)

var zeros [64 << 10]byte

// NewRequestSender returns traffic.Stream.SendRequest for stream. The cluster must accept clear text.
func (c *Connection) NewRequestSender(stream workload.Stream) func(context.Context, traffic.Reference, int) error {
	store := c.OpenStore(workload.Traffic{Interface: stream.Interface, UsesOneServer: stream.UsesOneServer, ReaderCount: 1})
	return func(ctx context.Context, photo traffic.Reference, size int) error {
		switch stream.Operation {
		case workload.StreamStalledRead:
			return c.stallRequest(ctx, stream, fmt.Sprintf("GET %s/%s HTTP/1.1\r\nHost: bellstore\r\n\r\n", photosPath, photo.ID), 0)
		case workload.StreamStalledUpload:
			return c.stallRequest(ctx, stream, fmt.Sprintf("POST %s HTTP/1.1\r\nHost: bellstore\r\nContent-Length: %d\r\n\r\n", photosPath, size), size/2)
		}
		id := photoid.ID{Volume: clustermap.VolumeID(rand.Uint32()), Key: photoid.NewKey(0, 1), Cookie: rand.Uint64()}
		_, err := store.Get(ctx, 0, traffic.ReadRequest{Reference: traffic.Reference{ID: id.String()}})
		if code := errcode.Classify(err); code == errcode.NotFound || code == errcode.Unavailable && ctx.Err() == nil {
			return nil // A store that cannot prove the absence answers 503.
		}
		return errors.Join(errors.New("the read of an unknown volume was not refused"), err)
	}
}

// stallRequest sends header and bodySize zero bytes, and holds the connection without further I/O until ctx ends.
func (c *Connection) stallRequest(ctx context.Context, stream workload.Stream, header string, bodySize int) error {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlError := socket.Control(func(descriptor uintptr) {
			err = errors.Join(
				unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, stalledSegmentSize),
				unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, stalledBufferSize))
		})
		return errors.Join(controlError, err)
	}}
	addresses := c.listServers(stream.UsesOneServer)
	connection, err := dialer.DialContext(ctx, "tcp", addresses[rand.IntN(len(addresses))])
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })() // A server that does not read blocks the write.
	_, err = io.WriteString(connection, header)
	for ; err == nil && bodySize > 0; bodySize -= len(zeros) {
		_, err = connection.Write(zeros[:min(bodySize, len(zeros))])
	}
	if err != nil && ctx.Err() == nil {
		return err
	}
	<-ctx.Done()
	return nil
}
