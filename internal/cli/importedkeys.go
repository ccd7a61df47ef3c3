package cli

import (
	"context"
	"errors"
	"os"
	"sync"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// importedKeys holds the keys that one run has processed, in unnamed files. It is safe for concurrent use.
type importedKeys struct {
	mutex sync.RWMutex
	// file has one record per key: the ID or as many NUL bytes, the URL's digest and the key.
	file  *os.File
	size  int64
	index *lineIndex
	// lastItems maps a key in flight to a channel that is closed when its latest item ends.
	lastItems sync.Map
}

// importedKey describes the first line of a key. id is zero if that line has failed.
type importedKey struct {
	id        client.ID
	urlDigest string
}

func newImportedKeys(directoryPath string) (*importedKeys, error) {
	file, err := createUnnamedFile(directoryPath)
	if err != nil {
		return nil, err
	}
	index, err := newLineIndex(directoryPath, maxBucketCount)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &importedKeys{file: file, index: index}, nil
}

// serializeItem returns a function that calls process after the earlier items of key have ended.
func (k *importedKeys) serializeItem(stopContext context.Context, key string, process func(context.Context) error) func(context.Context) error {
	done := make(chan struct{})
	previous, hasPrevious := k.lastItems.Swap(key, done)
	return func(ctx context.Context) error {
		defer close(done)
		defer k.lastItems.CompareAndDelete(key, done)
		if hasPrevious {
			select {
			case <-previous.(chan struct{}):
			case <-stopContext.Done():
			}
			if err := context.Cause(stopContext); err != nil {
				return err
			}
		}
		return process(ctx)
	}
}

func (k *importedKeys) addKey(key string, imported importedKey) error {
	record := make([]byte, photoid.TextSize+urlDigestSize)
	copy(record[photoid.TextSize:], imported.urlDigest)
	if imported.id != (client.ID{}) {
		copy(record, imported.id.String())
	}
	record = append(record, key...)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if _, err := k.file.WriteAt(record, k.size); err != nil {
		return err
	}
	k.index.addLine(key, lineRange{k.size, uint32(len(record))})
	k.size += int64(len(record))
	return k.index.finishWrites()
}

func (k *importedKeys) findKey(key string) (imported importedKey, found bool, err error) {
	const keyOffset = photoid.TextSize + urlDigestSize
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	found, err = k.index.searchLines(key, func(location lineRange) (lineVerdict, error) {
		record := make([]byte, location.length)
		if _, err := k.file.ReadAt(record, location.offset); err != nil {
			return lineVerdict{}, err
		}
		verdict := lineVerdict{isMatch: string(record[keyOffset:]) == key}
		if !verdict.isMatch || record[0] == 0 {
			return verdict, nil
		}
		imported.urlDigest = string(record[photoid.TextSize:keyOffset])
		return verdict, imported.id.UnmarshalText(record[:photoid.TextSize])
	})
	return imported, found, err
}

// Close frees the files.
func (k *importedKeys) Close() error { return errors.Join(k.file.Close(), k.index.Close()) }
