package transport

import (
	"context"
	"fmt"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// With -cpu 1, the time per operation is the CPU time of the client and the server together.
func benchmarkRead(b *testing.B, security Security, section vfs.Section) {
	server, client := startServer(b, ServerConfig{Security: security}), newTestClient(b, ClientConfig{Security: security})
	server.setReadReply(Body{Section: section}, nil)
	ctx, cancel := context.WithTimeout(b.Context(), time.Hour)
	defer cancel()
	b.ReportAllocs()
	for b.Loop() {
		_, reply, err := readMethod.CallWithBody(ctx, client, server.peer, &section.Length, Body{})
		if err != nil || int64(len(reply.Bytes)) != section.Length {
			b.Fatalf("read of %d bytes failed: %v", section.Length, err)
		}
		reply.Release()
	}
}

func BenchmarkCall(b *testing.B) {
	file := createFile(b, generateBytes(300_000))
	b.Run("empty", func(b *testing.B) { benchmarkRead(b, Security{}, vfs.Section{}) })
	for _, size := range []int64{2_000, minSendfileSize, 300_000} {
		b.Run(fmt.Sprint("file/", size), func(b *testing.B) { benchmarkRead(b, Security{}, vfs.Section{File: file, Length: size}) })
		b.Run(fmt.Sprint("copy/", size), func(b *testing.B) {
			benchmarkRead(b, Security{}, vfs.Section{File: struct{ vfs.File }{file}, Length: size})
		})
	}
	b.Run("TLS/300000", func(b *testing.B) {
		benchmarkRead(b, Security{Keys: createKeyring(b), TLS: createTLSConfig(b)}, vfs.Section{File: file, Length: 300_000})
	})
}

// BenchmarkTCPRoundTrip is the lower bound of an empty call.
func BenchmarkTCPRoundTrip(b *testing.B) {
	listener, err := Listen(":0", Security{})
	require.NoError(b, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(b, err)
	defer accepted.Close()
	go func() { _, _ = io.Copy(struct{ io.Writer }{accepted}, struct{ io.Reader }{accepted}) }()
	message := make([]byte, headerSize)
	for b.Loop() {
		if _, err = dialed.Write(message); err == nil {
			_, err = io.ReadFull(dialed, message)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}

func measureMemory() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc + statistics.StackInuse)
}

// BenchmarkIdleConnection reports a server's heap and stack bytes per connection that has carried one photo.
// They include the dialing side's socket, and not its TLS state.
func BenchmarkIdleConnection(b *testing.B) {
	const connectionCount, photoSize = 2000, 300_000
	file := createFile(b, generateBytes(photoSize))
	for name, security := range map[string]Security{"plain": {}, "TLS": {Keys: createKeyring(b)}} {
		for kind, callID := range map[string]uint32{"pooled": 0, "multiplexed": 1} {
			b.Run(name+"/"+kind, func(b *testing.B) {
				for b.Loop() {
					server, dialer := startServer(b, ServerConfig{Security: security}), NewDialer(ClientConfig{Security: security})
					server.setReadReply(Body{Section: vfs.Section{File: file, Length: photoSize}}, nil)
					initialBytes := measureMemory()
					for range connectionCount {
						socket := server.dialRaw(b, nil)
						stream, err := dialer.secureSocket(b.Context(), socket, server.peer.Address)
						require.NoError(b, err)
						require.NoError(b, new(newConnection(stream, socket)).writeFrame(frameHeader{methodID: readMethod.ID, callID: callID}, 0, Body{}))
						_, err = io.CopyN(io.Discard, stream, photoSize)
						require.NoError(b, err)
					}
					b.ReportMetric((measureMemory()-initialBytes)/connectionCount, "B/connection")
					require.NoError(b, server.Shutdown(b.Context()))
				}
			})
		}
	}
}
