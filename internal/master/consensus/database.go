package consensus

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/hashicorp/raft"
	"go.etcd.io/bbolt"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

var (
	databaseFormat = fileheader.Format{Magic: "BELLRAFT", Version: 2, RestrictedVersion: 3}
	// headerKey holds the digest of all other records. Each transaction replaces it.
	headerKey = recordKey{"header", "header"}
)

type recordKey struct{ bucket, key string }

// recordSet holds the records of a database, or changes to them. In a change, nil removes the record.
type recordSet map[recordKey][]byte

// digest covers a recordSet in any order, so that a transaction updates it from its changes alone.
type digest struct {
	RecordCount int64 `cbor:"1,keyasint"`
	ChecksumSum int64 `cbor:"2,keyasint"`
}

// databaseHeader is the value of headerKey.
type databaseHeader struct {
	digest
	isRestricted bool
}

// IsRestricted selects the version of the header.
func (h databaseHeader) IsRestricted() bool { return h.isRestricted }

// addRecord adds a record if sign is 1, and subtracts it if sign is -1.
func (d *digest) addRecord(key recordKey, value []byte, sign int64) {
	if value != nil {
		name := fmt.Appendf(nil, "%s/%d/%s", key.bucket, len(key.key), key.key)
		d.RecordCount += sign
		d.ChecksumSum += sign * int64(checksum.Update(checksum.Compute(name), value))
	}
}

func (r recordSet) computeDigest() (result digest) {
	for key, value := range r {
		result.addRecord(key, value, 1)
	}
	return result
}

// removeHeader returns errcode.Corrupt unless the other records match the header.
func (r recordSet) removeHeader() error {
	var expected digest
	if _, err := databaseFormat.Decode(bytes.NewReader(r[headerKey]), &expected); err != nil {
		return err
	}
	delete(r, headerKey)
	if actual := r.computeDigest(); actual != expected {
		return errcode.Corrupt.Errorf("records have digest %+v, expected %+v", actual, expected)
	}
	return nil
}

// database is the durable copy of a recordSet. Its file is loaded only at a start, and is then written anew,
// so bbolt never opens a file with a damaged freelist or branch key. It is not safe for concurrent use.
type database struct {
	path   string
	logger *slog.Logger
	// isRestrictedData is Config.IsRestricted.
	isRestrictedData func([]byte) bool
	// isRestricted is set once a restricted record has been written. Each start writes all records.
	isRestricted bool
	// file is nil while the next write must replace the file.
	file *bbolt.DB
	// descriptor is the open file that file owns.
	descriptor *os.File
	scrubTime  time.Time
	digest     digest
	isClosed   bool
}

// writeChanges durably applies changes to records, which is what the database holds. It modifies neither.
func (d *database) writeChanges(records, changes recordSet) error {
	if d.isClosed {
		return os.ErrClosed
	}
	if d.file != nil {
		next := d.digest
		for key, value := range changes {
			next.addRecord(key, records[key], -1)
			next.addRecord(key, value, 1)
		}
		err := d.checkFile(records, changes)
		if err == nil {
			err = d.commitTransaction(changes, next)
		}
		if err == nil {
			return nil
		}
		d.logger.Warn("replacing the Raft database after damage or a failed write", "path", d.path, "error", err)
		d.abandonFile()
	}
	merged := maps.Clone(records)
	maps.Copy(merged, changes)
	if err := d.replaceFile(merged); err != nil {
		d.abandonFile()
		_ = os.Remove(d.path + vfs.TemporarySuffix) // It only takes up space.
		return fmt.Errorf("write %s: %w", d.path, err)
	}
	return nil
}

func (d *database) replaceFile(records recordSet) (err error) {
	temporaryPath := d.path + vfs.TemporarySuffix
	if err := os.RemoveAll(temporaryPath); err != nil {
		return err
	}
	options := *bbolt.DefaultOptions
	options.OpenFile = func(path string, flags int, mode os.FileMode) (_ *os.File, err error) {
		d.descriptor, err = os.OpenFile(path, flags, mode)
		return d.descriptor, err
	}
	d.scrubTime = time.Now()
	if d.file, err = bbolt.Open(temporaryPath, 0o600, &options); err != nil {
		return err
	}
	if err := d.commitTransaction(records, records.computeDigest()); err != nil {
		return err
	}
	return renameDurably(temporaryPath, d.path)
}

// commitTransaction returns an error if bbolt panics or faults on a page that was damaged after the start.
func (d *database) commitTransaction(changes recordSet, next digest) error {
	d.isRestricted = d.isRestricted || d.hasRestrictedRecord(changes)
	header, err := databaseFormat.Encode(databaseHeader{next, d.isRestricted})
	if err != nil {
		return err
	}
	// bbolt splits a page only at the commit, so any other order of insertion takes quadratic time.
	keys := slices.SortedFunc(maps.Keys(changes), func(a, b recordKey) int { return cmp.Compare(a.key, b.key) })
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	err = convertPanic(func() error {
		return d.file.Update(func(transaction *bbolt.Tx) error {
			for _, key := range keys {
				if err := writeRecord(transaction, key, changes[key]); err != nil {
					return err
				}
			}
			return writeRecord(transaction, headerKey, header)
		})
	})
	if err == nil {
		d.digest = next
	}
	return err
}

func (d *database) hasRestrictedRecord(records recordSet) bool {
	if d.isRestrictedData == nil {
		return false
	}
	for key, value := range records {
		var entry storedEntry
		if key.bucket == logBucket && cbor.Unmarshal(value, &entry) == nil && entry.Type == raft.LogCommand && d.isRestrictedData(entry.Data) {
			return true
		}
	}
	return d.isRestrictedData(records[snapshotStateKey])
}

func writeRecord(transaction *bbolt.Tx, key recordKey, value []byte) error {
	bucket, err := transaction.CreateBucketIfNotExists([]byte(key.bucket))
	if err != nil {
		return err
	}
	if value == nil {
		return bucket.Delete([]byte(key.key))
	}
	return bucket.Put([]byte(key.key), value)
}

// abandonFile does not wait for Close, because a panic in a rollback leaves bbolt's lock held.
func (d *database) abandonFile() {
	if file := d.file; file != nil {
		go func() { _ = file.Close() }() // The next write replaces the file.
	}
	d.file = nil
}

func (d *database) close() error {
	_ = os.Remove(d.getProbePath()) // Nothing reads it.
	if d.isClosed = true; d.file == nil {
		return nil
	}
	return d.file.Close()
}

func renameDurably(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return errors.Join(vfs.OS.SyncDirectory(filepath.Dir(newPath)), vfs.OS.SyncDirectory(filepath.Dir(oldPath)))
}
