package vfs

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/parallel"
)

// hostMounts locates what the host knows of its mount points.
type hostMounts struct {
	// mountTablePath has the format of proc_pid_mountinfo(5), and fstabPath that of fstab(5).
	mountTablePath, fstabPath string
	// recordDirectory has an empty file for each recorded mount point, named by its escaped path.
	recordDirectory string
}

func getHostMounts() hostMounts {
	return hostMounts{mountTablePath: "/proc/self/mountinfo", fstabPath: "/etc/fstab", recordDirectory: filepath.Join(getStateDirectory(), "mounts")}
}

// getStateDirectory follows systemd.exec(5), and then the XDG base directory specification.
func getStateDirectory() string {
	if paths := filepath.SplitList(os.Getenv("STATE_DIRECTORY")); len(paths) > 0 {
		return paths[0]
	}
	if path := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(path) {
		return filepath.Join(path, "bellstore")
	}
	if home := os.Getenv("HOME"); filepath.IsAbs(home) {
		return filepath.Join(home, ".local/state/bellstore")
	}
	if current, err := user.Current(); err == nil && filepath.IsAbs(current.HomeDir) {
		return filepath.Join(current.HomeDir, ".local/state/bellstore")
	}
	return "/var/lib/bellstore"
}

func (osFS) GetMounts(path string) (Mounts, error) { return getHostMounts().getMounts(path) }

func (osFS) ListExpectedMountPoints() ([]string, error) {
	return getHostMounts().listExpectedMountPoints()
}

func (osFS) RecordMountPoint(mountPoint string) error {
	if hostReads.hungCount.Load() > 0 {
		return ErrHostTimeout
	}
	_, err := callHost(hostWrites, func() (*struct{}, error) { return nil, getHostMounts().recordMountPoint(mountPoint) })
	return err
}

func (osFS) GetHostName() (string, error) { return os.Hostname() }

func (osFS) ReadHostFile(name string) ([]byte, error) {
	return callHost(hostReads, func() ([]byte, error) { return os.ReadFile(filepath.Join(getStateDirectory(), name)) })
}

func (fs osFS) ListHostFiles() ([]string, error) {
	return callHost(hostReads, func() ([]string, error) { return fs.ListDirectory(getStateDirectory()) })
}

func (fs osFS) ReplaceHostFile(name string, contents []byte) error {
	directory := getStateDirectory()
	if err := fs.CreateDirectory(directory); err != nil {
		return err
	}
	return ReplaceFile(fs, filepath.Join(directory, name), contents)
}

func (h hostMounts) getMounts(path string) (Mounts, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return Mounts{}, err
	}
	// This also triggers an automount, so it precedes the read of the mount table.
	mounts := Mounts{Path: resolveLinks(absolutePath)}
	if mounts.Mounted, err = readMountTable(h.mountTablePath); err != nil {
		return Mounts{}, err
	}
	return mounts, nil
}

func (h hostMounts) listExpectedMountPoints() ([]string, error) {
	mounted, mountedErr := readMountTable(h.mountTablePath)
	listed, fstabErr := readFstab(h.fstabPath)
	expected, resolveErr := resolveMountPoints(listed, mounted, resolveLinks)
	names, recordErr := callHost(hostReads, func() ([]string, error) { return OS.ListDirectory(h.recordDirectory) })
	for _, name := range names {
		if mountPoint, err := url.PathUnescape(name); err == nil {
			expected = append(expected, mountPoint)
		}
	}
	return expected, errors.Join(mountedErr, ignoreAbsence(fstabErr), resolveErr, ignoreAbsence(recordErr))
}

// resolveMountPoints applies resolve to the entries of listed. One that is mounted has no link, and is not accessed, because it may hang.
func resolveMountPoints(listed, mounted []string, resolve func(string) string) ([]string, error) {
	resolved := slices.Clone(listed)
	var errs []error
	for reply := range parallel.Stream(listed, func(mountPoint string) (string, error) {
		if slices.Contains(mounted, mountPoint) {
			return mountPoint, nil
		}
		return callHost(&hostCalls{timeout: hostReads.timeout}, func() (string, error) { return resolve(mountPoint), nil })
	}) {
		if reply.Err != nil {
			errs = append(errs, fmt.Errorf("resolve the mount point %s of fstab: %w", reply.Item, reply.Err))
		} else {
			resolved[slices.Index(listed, reply.Item)] = reply.Value
		}
	}
	return resolved, errors.Join(errs...)
}

func ignoreAbsence(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

func (h hostMounts) recordMountPoint(mountPoint string) error {
	if err := OS.CreateDirectory(h.recordDirectory); err != nil {
		return err
	}
	file, err := OS.Create(filepath.Join(h.recordDirectory, url.PathEscape(mountPoint)))
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), OS.SyncDirectory(h.recordDirectory))
}

// resolveLinks resolves the symbolic links in the part of an absolute path that exists.
func resolveLinks(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolveLinks(parent), filepath.Base(path))
	}
	return path
}

// fstabUnescaper decodes the octal escapes of getmntent(3).
var fstabUnescaper = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`, `\\`, `\`)

// readFstab returns the mount points in a file with the format of fstab(5), except for a directory that is bound to itself.
func readFstab(path string) (mountPoints []string, err error) {
	contents, err := os.ReadFile(path)
	for line := range strings.Lines(string(contents)) {
		fields := strings.Fields(line)
		if len(fields) > 1 && !strings.HasPrefix(fields[0], "#") && filepath.IsAbs(fields[1]) && filepath.Clean(fields[0]) != filepath.Clean(fields[1]) {
			mountPoints = append(mountPoints, filepath.Clean(fstabUnescaper.Replace(fields[1])))
		}
	}
	return mountPoints, err
}

// mountEntry is a line of proc_pid_mountinfo(5): mountPoint shows the directory root of device.
type mountEntry struct{ parentID, device, root, mountPoint string }

// readMountTable omits a directory that is bound to itself, as by StateDirectory= or ReadWritePaths= of systemd.exec(5).
// Such a mount also exists while the disk of that directory is missing.
func readMountTable(path string) (mountPoints []string, err error) {
	contents, err := os.ReadFile(path)
	entries := map[string]mountEntry{}
	for line := range strings.Lines(string(contents)) {
		if fields := strings.Fields(line); len(fields) > 4 {
			entries[fields[0]] = mountEntry{fields[1], fields[2], fstabUnescaper.Replace(fields[3]), fstabUnescaper.Replace(fields[4])}
		}
	}
	for _, entry := range entries {
		parent := entries[entry.parentID]
		coveredPath := filepath.Join(parent.root, strings.TrimPrefix(entry.mountPoint, parent.mountPoint))
		if entry.mountPoint == "/" || entry.device != parent.device || entry.root != coveredPath {
			mountPoints = append(mountPoints, entry.mountPoint)
		}
	}
	return mountPoints, err
}
