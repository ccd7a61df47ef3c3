package tlstest

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// FindNonLoopbackHost returns an IPv4 address of this machine that is not loopback. It skips the test if there is none.
func FindNonLoopbackHost(t testing.TB) string {
	addresses, err := net.InterfaceAddrs()
	require.NoError(t, err)
	for _, address := range addresses {
		if network, isIP := address.(*net.IPNet); isIP && network.IP.IsGlobalUnicast() && network.IP.To4() != nil {
			return network.IP.String()
		}
	}
	t.Skip("the machine has no IPv4 address beyond loopback")
	return ""
}

// Recorder holds the bytes that have passed its relays, as an observer of the network sees them.
type Recorder struct {
	mutex sync.Mutex
	// streams has one element for each direction of each connection.
	streams []*bytes.Buffer
}

// StartRelay returns an address on host whose connections are forwarded to targetAddress until the test ends.
func (r *Recorder) StartRelay(t testing.TB, host, targetAddress string) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", net.JoinHostPort(host, "0"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go r.relayConnection(t.Context(), caller, targetAddress)
		}
	}()
	return listener.Addr().String()
}

func (r *Recorder) relayConnection(ctx context.Context, caller net.Conn, targetAddress string) {
	defer caller.Close()
	target, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	go func() {
		defer target.Close()
		r.copyStream(target, caller)
	}()
	r.copyStream(caller, target)
}

func (r *Recorder) copyStream(destination io.Writer, source io.Reader) {
	stream := new(bytes.Buffer)
	r.mutex.Lock()
	r.streams = append(r.streams, stream)
	r.mutex.Unlock()
	_, _ = io.Copy(destination, io.TeeReader(source, streamWriter{r, stream}))
}

type streamWriter struct {
	recorder *Recorder
	stream   *bytes.Buffer
}

func (w streamWriter) Write(data []byte) (int, error) {
	w.recorder.mutex.Lock()
	defer w.recorder.mutex.Unlock()
	return w.stream.Write(data)
}

// Contains reports whether any connection has carried data.
func (r *Recorder) Contains(data []byte) bool {
	return r.sumStreams(func(stream []byte) int { return bytes.Count(stream, data) }) > 0
}

// CountBytes returns the total size of the recording.
func (r *Recorder) CountBytes() int {
	return r.sumStreams(func(stream []byte) int { return len(stream) })
}

func (r *Recorder) sumStreams(measure func(stream []byte) int) (total int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, stream := range r.streams {
		total += measure(stream.Bytes())
	}
	return total
}
