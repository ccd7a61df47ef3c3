package transport

import (
	"context"
	"crypto/rand"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

type unloadableFile struct {
	vfs.File
	err error
}

func (f unloadableFile) Load(context.Context, ioscheduler.Class, int64, int64) error { return f.err }

func TestDiskErrorReplacesReplyHeader(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	for cause, expected := range map[error]error{errcode.Overloaded: errcode.Overloaded, syscall.EIO: errcode.Corrupt} {
		server.setReadReply(Body{Section: vfs.Section{File: unloadableFile{err: cause}, Length: 1}}, nil)
		_, err := readMethod.Call(t.Context(), client, server.peer, nil)
		require.ErrorIs(t, err, expected)
	}
}

func TestColdSectionOfSeveralLoadsArrivesWhole(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	path, contents := filepath.Join(t.TempDir(), "file"), make([]byte, 2*vfs.MaxLoadSize+100)
	_, _ = rand.Read(contents)
	require.NoError(t, vfs.ReplaceFile(vfs.OS, path, contents))
	file, err := vfs.OS.Open(path)
	require.NoError(t, err)
	defer file.Close()
	file.DropCache()
	server.setReadReply(Body{Section: vfs.Section{File: file, Offset: 1, Length: int64(len(contents) - 1)}}, nil)
	_, reply, err := readMethod.CallWithBody(t.Context(), client, server.peer, nil, Body{})
	require.NoError(t, err)
	require.Equal(t, contents[1:], reply.Bytes)
}
