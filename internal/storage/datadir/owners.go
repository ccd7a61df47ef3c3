package datadir

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/parallel"
)

// ownerFilePrefix and the server ID name an empty file in each subdirectory. Unlike a lock, it shows through FUSE and NFS.
const ownerFilePrefix = ".owner-"

var errOtherOwner = errors.New("belongs to another server, and must not be shared")

func isOwnerFile(name string) bool { return strings.HasPrefix(name, ownerFilePrefix) }

// claimSubdirectories fails if another server uses a subdirectory. Each would erase the other's files as surplus.
// It skips a subdirectory that takes no file.
func (s *Set) claimSubdirectories() error {
	err := errors.Join(parallel.Map(s.List(), func(d *Directory) error {
		return d.RunOperation(d.createOwnerFiles)
	})...)
	if errors.Is(err, errOtherOwner) {
		return err
	}
	return nil
}

func (s *Set) getOwnerFileName() string { return ownerFilePrefix + s.ServerID().String() }

func (d *Directory) createOwnerFiles() (err error) {
	for _, subdirectory := range subdirectories {
		err = errors.Join(err, d.createOwnerFile(subdirectory))
	}
	return err
}

func (d *Directory) createOwnerFile(subdirectory Subdirectory) error {
	ownName := d.set.getOwnerFileName()
	checkOwners := func() (hasOwnFile bool, err error) {
		names, err := d.set.FS.ListDirectory(d.Join(subdirectory, ""))
		if index := slices.IndexFunc(names, func(name string) bool { return isOwnerFile(name) && name != ownName }); index >= 0 {
			return false, fmt.Errorf("%s %w: remove %s if that server no longer uses it", d.Join(subdirectory, ""), errOtherOwner, d.Join(subdirectory, names[index]))
		}
		return slices.Contains(names, ownName), err
	}
	if hasOwnFile, err := checkOwners(); hasOwnFile || err != nil {
		return err
	}
	file, err := d.set.FS.Create(d.Join(subdirectory, ownName))
	if err != nil {
		return err
	}
	if err := file.Close(); err != nil {
		return err
	}
	// Of two servers that start at once, at least one sees the file of the other.
	if _, err := checkOwners(); errors.Is(err, errOtherOwner) {
		return errors.Join(err, d.set.FS.Remove(d.Join(subdirectory, ownName)))
	}
	return d.set.FS.SyncDirectory(d.Join(subdirectory, ""))
}
