package datadir

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// idFilePrefix and the directoryID name an empty file. The other directories name that ID, so it must outlast an
// unreadable expectedFile.
const idFilePrefix = "id-"

func (d *Directory) listIDFiles() ([]string, error) {
	names, err := d.set.FS.ListDirectory(d.Path)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, idFilePrefix) }), err
}

// readIDFile returns zero if d has none.
func (d *Directory) readIDFile() (directoryID, error) {
	var names []string // It is read only if the operation has returned.
	if err := d.RunOperation(func() (err error) {
		names, err = d.listIDFiles()
		return err
	}); err != nil {
		return 0, err
	}
	for _, name := range names {
		if id, err := strconv.ParseUint(strings.TrimPrefix(name, idFilePrefix), 16, 64); err == nil {
			return directoryID(id), nil
		}
	}
	return 0, nil
}

// storeIDFile also removes the ID of the directory of which d is a copy.
func (d *Directory) storeIDFile() error {
	ownName := fmt.Sprintf("%s%016x", idFilePrefix, d.set.expected.getRecord(d).ID)
	return d.RunOperation(func() error {
		names, err := d.listIDFiles()
		if err != nil || slices.Equal(names, []string{ownName}) {
			return err
		}
		for _, name := range names {
			err = errors.Join(err, d.set.FS.Remove(filepath.Join(d.Path, name)))
		}
		file, createErr := d.set.FS.Create(filepath.Join(d.Path, ownName))
		if createErr != nil {
			return errors.Join(err, createErr)
		}
		return errors.Join(err, file.Close(), d.set.FS.SyncDirectory(d.Path))
	})
}
