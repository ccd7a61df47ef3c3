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

// BenchmarkIdleConnection reports heap and stack bytes per connection, the dialing side's included.
func BenchmarkIdleConnection(b *testing.B) {
	const connectionCount = 2000
	measureMemory := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse)
	}
	for b.Loop() {
		server, initialBytes := startServer(b, ServerConfig{}), measureMemory()
		for range connectionCount {
			_, err := server.dialRaw(b, encodeRequest(readMethod.ID, 0)).Read(make([]byte, readBufferSize))
			require.NoError(b, err)
		}
		b.ReportMetric((measureMemory()-initialBytes)/connectionCount, "B/connection")
		require.NoError(b, server.Shutdown(b.Context()))
	}
}
