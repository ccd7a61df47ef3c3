package vfs

import "strings"

// Mounts describes the mount points of a host, as seen from one path.
type Mounts struct {
	// Path is absolute and has no symbolic link.
	Path    string
	Mounted []string
}

// FindMountPoint returns the longest of mountPoints that is m.Path or one of its parents, or "/".
func (m Mounts) FindMountPoint(mountPoints []string) string {
	longest := "/"
	for _, mountPoint := range mountPoints {
		if len(mountPoint) > len(longest) && strings.HasPrefix(m.Path+"/", mountPoint+"/") {
			longest = mountPoint
		}
	}
	return longest
}
