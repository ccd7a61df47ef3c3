package datadir

import (
	"fmt"
	"path/filepath"
	"slices"
)

// overrideFileName marks a directory that is meant to be used although its mount point has no disk any more.
const overrideFileName = "allow-unmounted"

// readMountPoints returns, for each directory, the mount points that its copy of expectedFile lists.
// It writes nothing, because a directory may be the empty mount point of its disk.
func (s *Set) readMountPoints() (map[*Directory][]string, error) {
	mountPoints := map[*Directory][]string{}
	for _, directory := range s.directories {
		if err := directory.loadStateFiles(); err != nil {
			return nil, err
		}
		var stored expectations
		if directory.getInitialState(expectedFile).decodeFields(&stored) == nil {
			mountPoints[directory] = stored.MountPoints
		}
	}
	return mountPoints, nil
}

// checkMount tells an unmounted disk from a wiped one. It fails if the host or another directory expects
// a mount point on the path of d that is not mounted. Otherwise it records the one that is.
func (d *Directory) checkMount(storedMountPoints map[*Directory][]string) error {
	mounts, err := d.set.FS.GetMounts(d.Path)
	if IsResourceError(err) {
		return err
	} else if err != nil {
		d.set.logger.Warn("cannot list all mount points, so an unmounted disk may count as wiped", "path", d.Path, "error", err)
	}
	for _, mountPoints := range storedMountPoints {
		mounts.Expected = append(mounts.Expected, mountPoints...)
	}
	current, expected := mounts.FindMountPoint(mounts.Mounted), mounts.FindMountPoint(mounts.Expected)
	// A directory that lists the mount point itself holds the data of that disk, as after a copy.
	if len(expected) > len(current) && !slices.Contains(storedMountPoints[d], expected) {
		if names, _ := d.set.FS.ListDirectory(d.Path); !slices.Contains(names, overrideFileName) {
			return fmt.Errorf("data directory %s needs the mount point %s, which is not mounted: mount its disk, or create the file %s to use the directory as it is",
				d.Path, expected, filepath.Join(d.Path, overrideFileName))
		}
	}
	if current == "/" {
		return nil
	}
	d.set.expected.addEntries(expectations{MountPoints: []string{current}})
	if err := d.set.FS.RecordMountPoint(current); err != nil {
		d.set.logger.Warn("cannot record a mount point on the host: list it in /etc/fstab", "mount_point", current, "error", err)
	}
	return nil
}
