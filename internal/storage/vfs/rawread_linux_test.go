package vfs

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/storage/clockcache"
)

// createRawFile returns a cold file with random contents, as a shard store holds it.
func createRawFile(t *testing.T) (file EvictableFile, opened *osFile, contents []byte) {
	opened, contents = createColdFile(t), make([]byte, coldFileSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents) // ChaCha8.Read never fails.
	_, err := opened.WriteAt(contents, 0)
	require.NoError(t, err)
	require.NoError(t, opened.Sync())
	require.False(t, opened.tryRawRead(make([]byte, 1), 0), "a file that may be written")
	file = NewEvictableFile(clockcache.New(1), OS, opened.Name(), opened)
	if opened.DropCache(); !opened.allowsRawReads.Load() {
		t.Skip("the file system is neither ext4 nor XFS")
	}
	return file, opened, contents
}

func TestRawCallNeedsARecentCheckOfEveryPage(t *testing.T) {
	file, opened, _ := createRawFile(t)
	section := Section{File: file, Offset: 100_000, Length: 300_000}
	require.NoError(t, Section{File: file, Offset: section.Offset, Length: section.Length - pageSize}.Load(t.Context()))
	require.False(t, (&SectionSender{Section: section}).checkResidency(), "the last page is missing")

	require.NoError(t, section.Load(t.Context()))
	sender := &SectionSender{Section: section}
	require.True(t, sender.checkResidency())
	opened.DropCache()
	time.Sleep(2 * maxCheckAge)
	require.False(t, sender.checkResidency(), "the pages were evicted while the socket was full")

	require.NoError(t, section.Load(t.Context()))
	require.NoError(t, file.Truncate(coldFileSize+1))
	require.False(t, (&SectionSender{Section: section}).checkResidency(), "the file has a mark")
}

func TestPartlyCachedFileIsReadAndSentExactly(t *testing.T) {
	file, opened, contents := createRawFile(t)
	require.NoError(t, Section{File: file, Offset: 5000, Length: maxRawSize + 300_000}.Load(t.Context()))
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	receiver, received := os.NewFile(uintptr(sockets[1]), "socket"), make(chan []byte)
	defer receiver.Close()
	require.NoError(t, unix.SetNonblock(sockets[0], true))
	go func() {
		all, _ := io.ReadAll(receiver)
		received <- all
	}()
	sender := &SectionSender{Section: Section{File: file, Offset: 5000, Length: 3 * maxRawSize}, Descriptor: int(opened.Fd())}
	size, err := sender.GetFileSize()
	require.NoError(t, err)
	require.EqualValues(t, coldFileSize, size)
	for sender.Length > 0 {
		if _, err := sender.Send(sockets[0]); err != nil {
			require.ErrorIs(t, err, unix.EAGAIN)
			time.Sleep(100 * time.Microsecond)
		}
	}
	require.NoError(t, unix.Close(sockets[0]))
	require.True(t, bytes.Equal(contents[5000:][:3*maxRawSize], <-received))

	for _, offset := range []int64{5001, 7 << 20} {
		read, err := Section{File: file, Offset: offset, Length: 100_000}.Read()
		require.NoError(t, err)
		require.True(t, bytes.Equal(contents[offset:][:100_000], read.Bytes))
	}
	_, err = Section{File: file, Offset: coldFileSize - 10, Length: 11}.Read()
	require.ErrorIs(t, err, io.EOF)
}

// cachestat counts a page from the start of its read, which never ends on a hung disk.
func TestPagesThatAnotherDescriptorReadsAreNotResidentUntilTheyArrive(t *testing.T) {
	const offset = 4 << 20
	file, opened, _ := createRawFile(t)
	other, err := OS.Open(opened.Name())
	require.NoError(t, err)
	defer other.Close()
	for range 20 {
		opened.DropCache()
		other.(*osFile).sendAdvice(offset, maxRawSize, unix.FADV_WILLNEED)
		if opened.isResident(offset, maxRawSize) {
			require.Zero(t, opened.findMissingPages(offset, offset+maxRawSize).count)
		}
		_, err := other.ReadAt(make([]byte, maxRawSize), offset)
		require.NoError(t, err)
		require.NoError(t, Section{File: file, Offset: offset, Length: maxRawSize}.Load(t.Context()))
	}
}

func TestCloseRemovesTheMapping(t *testing.T) {
	_, first, _ := createRawFile(t)
	opened, err := OS.Open(first.Name())
	require.NoError(t, err)
	file := NewEvictableFile(clockcache.New(1), OS, first.Name(), opened)
	readMappings := func() string {
		mappings, err := os.ReadFile("/proc/self/maps")
		require.NoError(t, err)
		return string(mappings)
	}
	require.False(t, opened.(*osFile).isResident(coldFileSize-1, 2), "the range exceeds the file")
	require.Contains(t, readMappings(), first.Name())
	require.NoError(t, file.Close())
	require.NotContains(t, readMappings(), first.Name())
}
