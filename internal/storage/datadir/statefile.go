package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// StateFile is a small file of the server as a whole. It consists of a header alone, and every data
// directory has a copy.
type StateFile struct {
	Name   string
	Format fileheader.Format
}

// The state files whose fields other packages define. See docs/formats/README.md.
var (
	PeersFile   = StateFile{Name: "peers", Format: fileheader.Format{Magic: "BELLPEER", Version: 1}}
	SalvageFile = StateFile{Name: "salvage", Format: fileheader.Format{Magic: "BELLSALV", Version: 1}}
)

var stateFiles = []StateFile{identityBackupFile, identityFile, expectedFile, diskListFile, PeersFile, SalvageFile}

// stateCopy is the result of reading one copy of a state file. It is intact if err is nil.
type stateCopy struct {
	file     StateFile
	contents []byte
	err      error
}

func (f StateFile) readCopy(fs vfs.FS, directoryPath string) stateCopy {
	return f.readAndDecodeCopy(fs, directoryPath, &struct{}{})
}

// readAndDecodeCopy verifies only the checksum and the version if fields is nil.
func (f StateFile) readAndDecodeCopy(fs vfs.FS, directoryPath string, fields any) stateCopy {
	path, stored := filepath.Join(directoryPath, f.Name), stateCopy{file: f}
	stored.contents, stored.err = vfs.ReadFile(fs, path)
	if err := stored.decodeFields(fields); err != nil {
		stored.err = fmt.Errorf("read %s: %w", path, err)
	}
	return stored
}

func (c stateCopy) decodeFields(fields any) error {
	if c.err != nil {
		return c.err
	}
	_, err := c.file.Format.Decode(bytes.NewReader(c.contents), fields)
	return err
}

func (c stateCopy) isDamaged() bool {
	return errors.Is(c.err, errcode.Corrupt) || vfs.IsMediumError(c.err)
}

// getFatalError returns the error of a copy that may be intact, and so must be neither ignored nor replaced.
func (c stateCopy) getFatalError() error {
	if errors.Is(c.err, fileheader.ErrUnsupportedVersion) || IsResourceError(c.err) {
		return c.err
	}
	return nil
}

// loadStateFiles sets initialStates, unless the directory hangs. Its error fails the start.
func (d *Directory) loadStateFiles() error {
	copies := map[StateFile]stateCopy{} // It is read only if the operation has returned.
	if d.RunOperation(func() error {
		for _, file := range stateFiles {
			copies[file] = file.readCopy(d.set.FS, d.Path)
		}
		return nil
	}) == nil {
		d.initialStates = copies
	}
	for _, stored := range d.initialStates {
		if err := stored.getFatalError(); err != nil {
			return err
		}
	}
	return nil
}

func (d *Directory) getInitialState(file StateFile) stateCopy {
	if stored, found := d.initialStates[file]; found {
		return stored
	}
	return stateCopy{err: *d.failure.Load()}
}

// selectStates collects the intact copies of each file of another package. Copies that differ stay as they are
// until that package has merged them, because each may hold fields that the others lack.
func (s *Set) selectStates() {
	s.initialCopies = map[StateFile][]stateCopy{}
	for _, directory := range s.ListAll() {
		for _, file := range []StateFile{PeersFile, SalvageFile} {
			stored := directory.getInitialState(file)
			isDuplicate := slices.ContainsFunc(s.initialCopies[file], func(other stateCopy) bool { return bytes.Equal(other.contents, stored.contents) })
			if stored.err == nil && !directory.IsFailed() && !isDuplicate {
				s.initialCopies[file] = append(s.initialCopies[file], stored)
			} else if stored.isDamaged() {
				s.logger.Warn("ignoring a damaged copy of a state file", "error", stored.err)
			}
		}
		directory.initialStates = nil
	}
	for file, copies := range s.initialCopies {
		if len(copies) == 1 {
			s.states.Store(file, copies[0].contents)
		}
	}
}

// getState returns what every directory should hold.
func (s *Set) getState(file StateFile) stateCopy {
	if contents, found := s.states.Load(file); found {
		return stateCopy{file: file, contents: contents.([]byte)}
	}
	return stateCopy{err: os.ErrNotExist}
}

// DecodeInitialCopies returns the fields of each distinct, intact copy of file that Open found. There are several
// if a directory has missed a write. The caller must then merge them, and pass the result to WriteState.
func DecodeInitialCopies[Fields any](s *Set, file StateFile) (copies []*Fields) {
	for _, stored := range s.initialCopies[file] {
		fields := new(Fields)
		if err := stored.decodeFields(fields); err != nil {
			s.logger.Warn("ignoring a copy of a state file with invalid fields", "file", file.Name, "error", err)
		} else {
			copies = append(copies, fields)
		}
	}
	return copies
}

// WriteState durably replaces file in every directory that is still present, and succeeds if at least
// one has the new copy. Calls for one file must not overlap.
func (s *Set) WriteState(file StateFile, fields any) error {
	return s.writeState([]StateFile{file}, fields, (*Directory).checkPresence)
}

func (s *Set) setState(files []StateFile, fields any) error {
	for _, file := range files {
		contents, err := file.Format.Encode(fields)
		if err != nil {
			return err
		}
		s.states.Store(file, contents)
	}
	return nil
}

// writeState stores fields in each of files, in order.
func (s *Set) writeState(files []StateFile, fields any, checkDirectory func(*Directory) error) error {
	if err := s.setState(files, fields); err != nil {
		return err
	}
	directories := s.List()
	if len(directories) == 0 {
		return errcode.Unavailable.Errorf("no data directory is in service")
	}
	// A hung directory must not keep the file from the others.
	failures := parallel.Map(directories, func(directory *Directory) error {
		err := directory.RunEssentialWrite(func() error {
			directory.stateMutex.Lock()
			defer directory.stateMutex.Unlock()
			err := checkDirectory(directory)
			for _, file := range files {
				if err == nil {
					err = directory.replaceStateFile(file, s.getState(file).contents)
				}
			}
			return err
		})
		directory.ReportError(err)
		return err
	})
	if slices.Contains(failures, nil) {
		return nil
	}
	return errors.Join(failures...)
}

// replaceStateFile keeps a file of an unknown version.
func (d *Directory) replaceStateFile(file StateFile, contents []byte) error {
	if err := file.readAndDecodeCopy(d.set.FS, d.Path, nil).getFatalError(); err != nil {
		return err
	}
	return vfs.ReplaceFile(d.set.FS, filepath.Join(d.Path, file.Name), contents)
}
