package datadir

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// overrideFileName marks a directory that is meant to be used although its mount point has no disk any more.
const overrideFileName = "allow-unmounted"

// volumeFilePattern matches the name of a journal, a log or a shard. Its first group is the volume ID.
var volumeFilePattern = regexp.MustCompile(`^([0-9a-f]{8})(-[0-9a-f]+)*\.(journal|log|shard)$`)

// expectedMounts lists the mount points that may have to hold a directory.
type expectedMounts struct {
	// host and hostErr are the result of ListExpectedMountPoints.
	host    []string
	hostErr error
	// stored has the list in the expectedFile of each directory.
	stored map[*Directory][]string
}

// readHostMounts leaves stored empty.
func (s *Set) readHostMounts() (mounts expectedMounts, err error) {
	mounts.host, mounts.hostErr = s.FS.ListExpectedMountPoints()
	return mounts, s.checkMountsError(mounts.hostErr)
}

func (s *Set) listStoredMountPoints() map[*Directory][]string {
	mountPoints := map[*Directory][]string{}
	for _, directory := range s.ListAll() {
		var stored expectations
		if directory.getInitialState(expectedFile).decodeFields(&stored) == nil {
			mountPoints[directory] = stored.MountPoints
		}
	}
	return mountPoints
}

// checkMountsError returns err only if it must end the start.
func (s *Set) checkMountsError(err error) error {
	if IsResourceError(err) {
		return err
	} else if err != nil {
		s.logger.Warn("cannot list all mount points, so an unmounted disk may count as wiped", "error", err)
	}
	return nil
}

// checkUnidentified keeps a directory without an identity out of service while the host's list of mount points hangs.
// Only that list may tell an unmounted disk from a wiped one.
func (d *Directory) checkUnidentified(hostErr error) error {
	if !errors.Is(hostErr, vfs.ErrHostTimeout) {
		return nil
	}
	if names, _ := d.set.FS.ListDirectory(d.Path); slices.Contains(names, identityFile.Name) || slices.Contains(names, overrideFileName) {
		return nil
	}
	return fmt.Errorf("data directory %s has no %s file and may be an unmounted disk: %w", d.Path, identityFile.Name, hostErr)
}

// checkMount tells an unmounted disk from a wiped one. It fails if the host or another directory expects a mount
// point on the path of d or of a subdirectory that is not mounted. Otherwise it records those that are.
func (d *Directory) checkMount(mounts expectedMounts) error {
	var mountPoints []string
	var rootMountPoint string
	for _, subdirectory := range append([]Subdirectory{""}, subdirectories...) {
		current, expected, err := d.findMountPoints(d.Join(subdirectory, ""), mounts)
		if err != nil {
			return err
		}
		mountPoints = append(mountPoints, current)
		if subdirectory == "" {
			rootMountPoint = expected
		}
		// A directory that lists the mount point itself holds the data of that disk, as after a copy. A subdirectory has no such list.
		isCopy := func() bool {
			if expected == rootMountPoint {
				return slices.Contains(mounts.stored[d], expected)
			}
			names, _ := d.ListFiles(subdirectory)
			return slices.ContainsFunc(names, volumeFilePattern.MatchString)
		}
		if len(expected) > len(current) && !isCopy() && !d.hasOverrideFile() {
			return fmt.Errorf("data directory %s needs the mount point %s, which is not mounted: mount its disk, or create the file %s to use the directory as it is",
				d.Path, expected, filepath.Join(d.Path, overrideFileName))
		}
	}
	for _, mountPoint := range slices.Compact(mountPoints) {
		d.recordMountPoint(mountPoint)
	}
	return d.checkUnidentified(mounts.hostErr)
}

func (d *Directory) hasOverrideFile() bool {
	names, _ := d.set.FS.ListDirectory(d.Path)
	return slices.Contains(names, overrideFileName)
}

// findMountPoints returns the mount point that holds path, and the one that is expected to hold it.
func (d *Directory) findMountPoints(path string, known expectedMounts) (current, expected string, err error) {
	mounts, err := d.set.FS.GetMounts(path)
	if err := d.set.checkMountsError(err); err != nil {
		return "", "", err
	}
	candidates := slices.Clone(known.host)
	for _, mountPoints := range known.stored {
		candidates = append(candidates, mountPoints...)
	}
	return mounts.FindMountPoint(mounts.Mounted), mounts.FindMountPoint(candidates), nil
}

func (d *Directory) recordMountPoint(mountPoint string) {
	if mountPoint == "/" {
		return
	}
	d.set.expected.addEntries(expectations{MountPoints: []string{mountPoint}})
	if err := d.set.FS.RecordMountPoint(mountPoint); err != nil {
		d.set.logger.Warn("cannot record a mount point on the host: list it in /etc/fstab", "mount_point", mountPoint, "error", err)
	}
}
