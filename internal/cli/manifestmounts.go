package cli

import (
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// isMountPoint also reports a symbolic link to another file system.
func isMountPoint(path string) bool {
	var own, parent unix.Stat_t
	return unix.Stat(path, &own) == nil && unix.Stat(filepath.Dir(path), &parent) == nil && own.Dev != parent.Dev
}

// recordMountPoints adds the mount points above the file at path to the state. Calls must not overlap.
func (m *manifest) recordMountPoints(path string) (hasSavedState bool, err error) {
	if m == nil {
		return false, nil
	}
	directory := filepath.Dir(joinPath(m.workingDirectory, path))
	if directory == m.lastMountCheck {
		return false, nil
	}
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	recordedCount := len(m.state.MountPoints)
	for m.lastMountCheck = directory; directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
		if !slices.Contains(m.state.MountPoints, quotedText(directory)) && isMountPoint(directory) {
			m.state.MountPoints = append(m.state.MountPoints, quotedText(directory))
		}
	}
	if len(m.state.MountPoints) == recordedCount {
		return false, nil
	}
	return true, m.saveState()
}

// checkMounted fails if the absolute path lies on a recorded file system that is not mounted, and so may still exist.
func (m *manifest) checkMounted(path string) error {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	for _, recorded := range m.state.MountPoints {
		if mountPoint := string(recorded); strings.HasPrefix(filepath.Clean(path)+"/", mountPoint+"/") && !isMountPoint(mountPoint) {
			return errcode.InvalidArgument.Errorf(`%s is not mounted; mount it or, if its files have moved, remove it from "mount_points" in %s`,
				quoteIfNeeded(mountPoint), quoteIfNeeded(m.getStatePath()))
		}
	}
	return nil
}
