package vfs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/clockcache"
)

// openEvictableFiles returns files in directory that each hold their index.
func openEvictableFiles(t testing.TB, directory string, fileCount int, maxOpenCount int64) (files []EvictableFile) {
	descriptors := clockcache.New(maxOpenCount)
	for index := range fileCount {
		path := filepath.Join(directory, fmt.Sprint(index))
		require.NoError(t, os.WriteFile(path, []byte{byte(index)}, fileMode))
		opened, err := OS.Open(path)
		require.NoError(t, err)
		files = append(files, NewEvictableFile(descriptors, OS, path, opened))
	}
	return files
}

func countDescriptors(directory string) (count int) {
	paths, _ := filepath.Glob("/proc/self/fd/*") // The pattern is valid.
	for _, path := range paths {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, directory) {
			count++
		}
	}
	return count
}

func TestEvictionFailsNoConcurrentReadAndLeaksNoDescriptor(t *testing.T) {
	directory := t.TempDir()
	files := openEvictableFiles(t, directory, 32, 4)
	var readers sync.WaitGroup
	for readerIndex := range 8 {
		readers.Go(func() {
			for step := range 2000 {
				index, contents := step*(readerIndex+1)%len(files), []byte{0xff}
				var err error
				switch step % 3 {
				case 0:
					_, err = files[index].ReadAt(contents, 0)
				case 1:
					raw, _ := files[index].(syscall.Conn).SyscallConn()
					err = raw.Control(func(descriptor uintptr) { _, _ = syscall.Pread(int(descriptor), contents, 0) })
				default:
					contents[0], err = byte(index), files[index].Rename(filepath.Join(directory, fmt.Sprint(index, "-", readerIndex)))
				}
				if !assert.NoError(t, err) || !assert.EqualValues(t, index, contents[0]) {
					return
				}
			}
		})
	}
	readers.Wait()
	require.Eventually(t, func() bool { return countDescriptors(directory) == 4 }, time.Minute, time.Millisecond)
	for _, file := range files {
		require.NoError(t, file.Close())
		_, err := file.Size()
		require.ErrorIs(t, err, os.ErrClosed)
	}
	require.Zero(t, countDescriptors(directory))
}

func TestSizeOfAnEvictedFileDisplacesNoDescriptor(t *testing.T) {
	directory := t.TempDir()
	files := openEvictableFiles(t, directory, 2, 1)
	size, err := files[0].Size()
	require.NoError(t, err)
	require.EqualValues(t, 1, size)
	require.NoError(t, os.RemoveAll(directory))
	_, err = files[1].ReadAt([]byte{0}, 0)
	require.NoError(t, err)
	_, err = files[0].Size()
	require.ErrorIs(t, err, os.ErrNotExist)
}

// BenchmarkDescriptorCache measures the two calls of a healthy read that use the descriptor.
func BenchmarkDescriptorCache(b *testing.B) {
	directory := b.TempDir()
	hit := openEvictableFiles(b, directory, 2, 2)
	plain, err := OS.Open(filepath.Join(directory, "0"))
	require.NoError(b, err)
	miss := openEvictableFiles(b, b.TempDir(), 3, 1)
	for name, files := range map[string][]File{"plain": {plain}, "hit": {hit[0], hit[1]}, "miss": {miss[0], miss[1], miss[2]}} {
		b.Run(name, func(b *testing.B) {
			contents := []byte{0}
			for index := 0; b.Loop(); index++ {
				file := files[index%len(files)]
				_ = Section{File: file, Length: 1}.Load(b.Context())
				_, _ = file.ReadAt(contents, 0)
			}
		})
	}
}
