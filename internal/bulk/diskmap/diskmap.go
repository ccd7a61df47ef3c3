// Package diskmap is a temporary multimap whose memory does not grow with its entries.
// journal/manifest-keys.md compares it with bbolt.
package diskmap

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"iter"
	"os"
	"sync"
)

const (
	// MaxBucketCount bounds the memory of a Map. Beyond as many entries, the chains grow instead.
	MaxBucketCount = 1 << 21
	// FileNamePrefix and a number are the name of a file until CreateUnnamedFile has removed it.
	FileNamePrefix = ".bellstore-"
	// An entry is its key, its value and a trailer: the link to the previous entry of its bucket (8 bytes), the
	// key's hash (8), the key's length (4) and the value's length (4).
	trailerSize = 24
)

// Map is a hash table whose chains are in an unnamed file. It is safe for concurrent use.
type Map struct {
	file *os.File
	seed maphash.Seed

	mutex  sync.Mutex
	writer *bufio.Writer
	// buckets holds the link to the newest entry of each chain. A link is an entry's end offset, or zero.
	buckets []int64
	size    int64
}

// CreateUnnamedFile prefers directoryPath, because the system's temporary directory may be in memory.
func CreateUnnamedFile(directoryPath string) (*os.File, error) {
	file, err := os.CreateTemp(directoryPath, FileNamePrefix)
	if err != nil {
		if file, err = os.CreateTemp("", "bellstore-"); err != nil {
			return nil, err
		}
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// New returns an empty map for about estimatedCount entries.
func New(directoryPath string, estimatedCount int64) (*Map, error) {
	file, err := CreateUnnamedFile(directoryPath)
	if err != nil {
		return nil, err
	}
	buckets := make([]int64, min(estimatedCount+1, MaxBucketCount))
	return &Map{file: file, seed: maphash.MakeSeed(), writer: bufio.NewWriterSize(file, 1<<16), buckets: buckets}, nil
}

// AddValue keeps the earlier values of key.
func (m *Map) AddValue(key, value string) error {
	hash := maphash.String(m.seed, key)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	bucket := &m.buckets[hash%uint64(len(m.buckets))]
	entry := append(append(m.writer.AvailableBuffer(), key...), value...)
	entry = binary.LittleEndian.AppendUint64(entry, uint64(*bucket))
	entry = binary.LittleEndian.AppendUint64(entry, hash)
	entry = binary.LittleEndian.AppendUint32(entry, uint32(len(key)))
	entry = binary.LittleEndian.AppendUint32(entry, uint32(len(value)))
	m.size += int64(len(entry))
	*bucket = m.size
	_, err := m.writer.Write(entry)
	return err
}

// getNewestLink makes the chain of hash readable from the file.
func (m *Map) getNewestLink(hash uint64) (link int64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if link = m.buckets[hash%uint64(len(m.buckets))]; link > m.size-int64(m.writer.Buffered()) {
		err = m.writer.Flush()
	}
	return link, err
}

// ListValues yields the values of key, newest first. An error is the last element.
func (m *Map) ListValues(key string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		hash := maphash.String(m.seed, key)
		link, err := m.getNewestLink(hash)
		for trailer := make([]byte, trailerSize); err == nil && link != 0; link = int64(binary.LittleEndian.Uint64(trailer)) {
			if _, err = m.file.ReadAt(trailer, link-trailerSize); err != nil || binary.LittleEndian.Uint64(trailer[8:]) != hash {
				continue
			}
			keyLength := binary.LittleEndian.Uint32(trailer[16:])
			entry := make([]byte, keyLength+binary.LittleEndian.Uint32(trailer[20:]))
			_, err = m.file.ReadAt(entry, link-trailerSize-int64(len(entry)))
			if err == nil && string(entry[:keyLength]) == key && !yield(string(entry[keyLength:]), nil) {
				return
			}
		}
		if err != nil {
			yield("", err)
		}
	}
}

// FindValue returns the newest value of key.
func (m *Map) FindValue(key string) (value string, found bool, err error) {
	for value, err := range m.ListValues(key) {
		return value, err == nil, err
	}
	return "", false, nil
}

// Close frees the file. It accepts a nil Map.
func (m *Map) Close() error {
	if m == nil {
		return nil
	}
	return m.file.Close()
}
