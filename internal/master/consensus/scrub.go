package consensus

import (
	"os"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const scrubInterval = time.Minute

// scrubFile replaces a damaged file by records. It reads the file at most once in scrubInterval.
func (d *database) scrubFile(records recordSet) error {
	if time.Since(d.scrubTime) < scrubInterval {
		return nil
	}
	d.scrubTime = time.Now()
	return d.writeChanges(records, nil)
}

// checkFile fails if bbolt could not safely apply changes to the file. Unless they only append to the log or set
// stable keys, it verifies every record.
func (d *database) checkFile(records, changes recordSet) error {
	opened, err := d.descriptor.Stat()
	if err != nil {
		return err
	}
	if named, err := os.Stat(d.path); err != nil || !os.SameFile(opened, named) {
		return errcode.Corrupt.Errorf("%s was removed or replaced", d.path)
	}
	contents, err := unix.Mmap(int(d.descriptor.Fd()), 0, int(opened.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(contents) }() // It fails only for a slice that Mmap has not returned.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	isAppend := len(changes) > 0
	for key := range changes {
		isAppend = isAppend && (key.bucket == stableBucket || key.bucket == logBucket && records[key] == nil)
	}
	if err := checkBoltPages(contents, isAppend); err != nil || isAppend {
		return err
	}
	stored, err := readBoltRecords(contents)
	if err != nil {
		return err
	}
	return stored.removeHeader()
}
