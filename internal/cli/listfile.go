package cli

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// listFile is the output of "list --output FILE". A nil *listFile stands for standard output.
//
// FILE.partial collects the lines of whole volumes. FILE.progress has the command's options, and then a
// "volume length" line for each volume that is synced in FILE.partial.
type listFile struct {
	path string

	mutex             sync.Mutex
	partial, progress *os.File
	length            int64
	isListed          map[string]bool
}

// openListFile resumes an earlier run with the same options. It returns nil for "".
func openListFile(path, options string) (_ *listFile, err error) {
	if path == "" {
		return nil, nil
	}
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return nil, errcode.InvalidArgument.Errorf("--output %s is not a regular file", quoteIfNeeded(path))
	}
	f := &listFile{path: path, isListed: map[string]bool{}}
	if err := f.resumeRun(options + "\n"); err != nil {
		f.closeFiles()
		return nil, fmt.Errorf("--output %s: %w", quoteIfNeeded(path), err)
	}
	return f, nil
}

func (f *listFile) resumeRun(header string) (err error) {
	// An ID authorizes a read, so the files are private.
	if f.progress, err = os.OpenFile(f.path+".progress", os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return err
	}
	if err := unix.Flock(int(f.progress.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("locked by another list command: %w", err)
	}
	if f.partial, err = os.OpenFile(f.path+".partial", os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return err
	}
	info, statErr := f.partial.Stat()
	recorded, err := io.ReadAll(f.progress)
	if err := errors.Join(statErr, err); err != nil {
		return err
	}
	records, hasSameOptions := strings.CutPrefix(string(recorded), header)
	if !hasSameOptions {
		if err := errors.Join(f.progress.Truncate(0), f.partial.Truncate(0), f.progress.Sync()); err != nil {
			return err
		}
		_, err := f.progress.WriteString(header)
		return err
	}
	validLength := len(header)
	for record := range strings.Lines(records) {
		var volume string
		var length int64
		if _, err := fmt.Sscan(record, &volume, &length); err != nil || !strings.HasSuffix(record, "\n") || length < f.length || length > info.Size() {
			break
		}
		f.isListed[volume], f.length, validLength = true, length, validLength+len(record)
	}
	return errors.Join(f.progress.Truncate(int64(validLength)), f.progress.Sync(), f.partial.Truncate(f.length))
}

// selectRemaining returns the volumes that no earlier run has listed.
func (f *listFile) selectRemaining(volumes []string) ([]string, error) {
	if f == nil {
		return volumes, nil
	}
	remaining := slices.DeleteFunc(slices.Clone(volumes), func(volume string) bool { return f.isListed[volume] })
	if len(volumes)-len(remaining) != len(f.isListed) {
		return nil, errcode.InvalidArgument.Errorf("%s names volumes that this cluster lacks; remove it to start again", quoteIfNeeded(f.progress.Name()))
	}
	return remaining, nil
}

// appendVolume copies all of spool to FILE.partial.
func (f *listFile) appendVolume(volume string, spool io.ReaderAt) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	copiedBytes, err := io.Copy(io.NewOffsetWriter(f.partial, f.length), io.NewSectionReader(spool, 0, math.MaxInt64))
	if err != nil {
		return err
	}
	if err := f.partial.Sync(); err != nil {
		return err
	}
	f.length += copiedBytes
	_, err = fmt.Fprintln(f.progress, volume, f.length)
	return err
}

// commit removes the progress first, so that a later run never takes the finished listing for its own start.
func (f *listFile) commit() error {
	if f == nil {
		return nil
	}
	if err := errors.Join(f.progress.Truncate(0), f.progress.Sync()); err != nil {
		return err
	}
	if err := os.Rename(f.partial.Name(), f.path); err != nil {
		return err
	}
	return errors.Join(os.Remove(f.progress.Name()), vfs.OS.SyncDirectory(filepath.Dir(f.path)))
}

// closeFiles ignores errors, because the contents are synced.
func (f *listFile) closeFiles() {
	if f != nil {
		f.partial.Close()
		f.progress.Close()
	}
}
