package cli

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"os"
	"sync"
)

const (
	// maxBucketCount bounds the memory of an index. Beyond as many entries, the chains grow instead.
	maxBucketCount = 1 << 21
	// An entry is: link to the previous entry of its bucket (8 bytes), hash (8), line offset (8), line length (4).
	lineEntrySize = 28
)

// lineRange locates a line in a file.
type lineRange struct {
	offset int64
	length uint32
}

// lineIndex maps keys to lines. It is a hash table whose chains are in an unnamed file. After finishWrites, it
// is safe for concurrent use.
type lineIndex struct {
	file   *os.File
	writer *bufio.Writer
	seed   maphash.Seed
	// buckets holds the link to the newest entry of each chain. A link is an entry's end offset, or zero.
	buckets []int64
	size    int64
	// chainMutexes guard the chains, by their bucket index.
	chainMutexes [256]sync.Mutex
}

// createUnnamedFile prefers directoryPath, because the system's temporary directory may be in memory.
func createUnnamedFile(directoryPath string) (*os.File, error) {
	file, err := os.CreateTemp(directoryPath, ".bellstore-")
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

func newLineIndex(directoryPath string, estimatedCount int64) (*lineIndex, error) {
	file, err := createUnnamedFile(directoryPath)
	if err != nil {
		return nil, err
	}
	buckets := make([]int64, min(estimatedCount+1, maxBucketCount))
	return &lineIndex{file: file, writer: bufio.NewWriterSize(file, 1<<16), seed: maphash.MakeSeed(), buckets: buckets}, nil
}

func (x *lineIndex) hashKey(key string) (hash uint64, bucketIndex int) {
	hash = maphash.String(x.seed, key)
	return hash, int(hash % uint64(len(x.buckets)))
}

// addLine leaves the report of a write error to finishWrites.
func (x *lineIndex) addLine(key string, line lineRange) {
	hash, bucketIndex := x.hashKey(key)
	entry := binary.LittleEndian.AppendUint64(x.writer.AvailableBuffer(), uint64(x.buckets[bucketIndex]))
	entry = binary.LittleEndian.AppendUint64(entry, hash)
	entry = binary.LittleEndian.AppendUint64(entry, uint64(line.offset))
	_, _ = x.writer.Write(binary.LittleEndian.AppendUint32(entry, line.length))
	x.size += lineEntrySize
	x.buckets[bucketIndex] = x.size
}

func (x *lineIndex) finishWrites() error { return x.writer.Flush() }

// lineVerdict tells searchLines what to do with a line. The zero value continues the search.
type lineVerdict struct{ isMatch, removesLine bool }

// searchLines calls check for the lines of key, newest first, until one matches. A hash collision may add lines
// of other keys. check must not search the same index.
func (x *lineIndex) searchLines(key string, check func(lineRange) (lineVerdict, error)) (found bool, err error) {
	hash, bucketIndex := x.hashKey(key)
	mutex := &x.chainMutexes[bucketIndex%len(x.chainMutexes)]
	mutex.Lock()
	defer mutex.Unlock()
	var entry [lineEntrySize]byte
	var newerLink int64
	for link := x.buckets[bucketIndex]; link != 0; {
		if _, err := x.file.ReadAt(entry[:], link-lineEntrySize); err != nil {
			return false, err
		}
		olderLink := int64(binary.LittleEndian.Uint64(entry[:]))
		var verdict lineVerdict
		if binary.LittleEndian.Uint64(entry[8:]) == hash {
			verdict, err = check(lineRange{int64(binary.LittleEndian.Uint64(entry[16:])), binary.LittleEndian.Uint32(entry[24:])})
		}
		switch {
		case err != nil:
		case !verdict.removesLine:
			newerLink = link
		case newerLink == 0:
			x.buckets[bucketIndex] = olderLink
		default:
			_, err = x.file.WriteAt(entry[:8], newerLink-lineEntrySize)
		}
		if err != nil || verdict.isMatch {
			return err == nil, err
		}
		link = olderLink
	}
	return false, nil
}

// Close frees the file.
func (x *lineIndex) Close() error {
	if x == nil {
		return nil
	}
	return x.file.Close()
}
