package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// StateFile is a small file of the server as a whole. It consists of a header alone, and every data
// directory has a copy.
type StateFile struct {
	Name   string
	Format fileheader.Format
}

func (f StateFile) read(fs vfs.FS, directoryPath string, fields any) error {
	path := filepath.Join(directoryPath, f.Name)
	contents, err := vfs.ReadFile(fs, path)
	if err != nil {
		return err
	}
	if _, err := f.Format.Decode(bytes.NewReader(contents), fields); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// ReadState decodes the first intact copy of file into fields.
func (s *Set) ReadState(file StateFile, fields any) error {
	err := os.ErrNotExist
	for _, directory := range s.List() {
		if err = file.read(s.FS, directory.Path, fields); err == nil {
			break
		}
	}
	return err
}

// WriteState durably replaces file in every directory that is still present, and succeeds if at least
// one has the new copy. Calls for one file must not overlap.
func (s *Set) WriteState(file StateFile, fields any) error {
	return s.writeState(file, fields, (*Directory).checkPresence)
}

func (s *Set) writeState(file StateFile, fields any, checkDirectory func(*Directory) error) error {
	contents, err := file.Format.Encode(fields)
	if err != nil {
		return err
	}
	directories := s.List()
	if len(directories) == 0 {
		return errcode.Unavailable.Errorf("no data directory is in service")
	}
	var failures []error
	for _, directory := range directories {
		err := directory.RunEssentialWrite(func() error {
			if err := checkDirectory(directory); err != nil {
				return err
			}
			return vfs.ReplaceFile(s.FS, filepath.Join(directory.Path, file.Name), contents)
		})
		if err != nil {
			directory.ReportError(err)
			failures = append(failures, err)
		}
	}
	if len(failures) == len(directories) {
		return errors.Join(failures...)
	}
	return nil
}
