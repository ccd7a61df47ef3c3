package datadir

import (
	"bytes"
	"errors"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// VerifyStateFiles reads the state files of each directory from its device, and rewrites from memory those that are
// damaged, missing or outdated. Each probe of a directory does the same.
func (s *Set) VerifyStateFiles() (corruptFileCount int, err error) {
	var damagedCount atomic.Int64 // An operation may outlive this call.
	for _, directory := range s.List() {
		verifyErr := directory.RunEssentialWrite(func() error { return directory.verifyStateFiles(&damagedCount) })
		directory.ReportError(verifyErr)
		err = errors.Join(err, verifyErr)
	}
	return int(damagedCount.Load()), err
}

func (d *Directory) verifyStateFiles(damagedCount *atomic.Int64) error {
	d.stateMutex.Lock()
	defer d.stateMutex.Unlock()
	if err := d.checkPresence(); err != nil {
		return err
	}
	device := vfs.DirectReadFS{FS: d.set.FS}
	for _, file := range stateFiles {
		stored := file.readCopy(device, d.Path)
		if err := stored.getFatalError(); err != nil {
			return err
		}
		if stored.isDamaged() {
			d.set.logger.Warn("rewriting a damaged state file", "error", stored.err)
			damagedCount.Add(1)
		}
		err := d.restoreStateFile(stored)
		if err == nil && stored.isDamaged() {
			err = file.readCopy(device, d.Path).err
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreStateFile replaces stored unless it is current. The caller holds stateMutex.
func (d *Directory) restoreStateFile(stored stateCopy) (err error) {
	if stored.file == expectedFile {
		return d.restoreExpectations(stored)
	}
	contents := d.set.getState(stored.file).contents
	if contents == nil && stored.isDamaged() {
		// The server has started without an intact copy, and so with no fields.
		contents, err = stored.file.Format.Encode(struct{}{})
	}
	if contents == nil || stored.err == nil && bytes.Equal(stored.contents, contents) {
		return err
	}
	return d.replaceStateFile(stored.file, contents)
}
