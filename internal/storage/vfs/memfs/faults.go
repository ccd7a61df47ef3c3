package memfs

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

// sectorSize is the unit in which CrashTorn keeps or drops a write.
const sectorSize = 512

// Operation names a method of vfs.FS or vfs.File.
type Operation string

// The operations that a Hook observes.
const (
	Create          Operation = "create"
	Open            Operation = "open"
	Rename          Operation = "rename"
	Remove          Operation = "remove"
	CreateDirectory Operation = "mkdir"
	ListDirectory   Operation = "readdir"
	SyncDirectory   Operation = "syncdir"
	LockDirectory   Operation = "flock"
	GetUsage        Operation = "statfs"
	Read            Operation = "read"
	Write           Operation = "write"
	Sync            Operation = "sync"
	DropCache       Operation = "fadvise"
	Truncate        Operation = "truncate"
	GetSize         Operation = "stat"
)

// Hook runs before each operation, with no lock held, and may block. If it returns an error, the
// operation fails with it. For an open file, path is the one that it was opened with.
type Hook func(operation Operation, path string) error

// SetHook replaces the hook. A nil hook removes it.
func (f *FS) SetHook(hook Hook) { f.hook.Store(&hook) }

// FailCall sets a hook that fails one operation with err: the one at callIndex, counted from 0 for
// the next. The result reports whether that operation was reached.
func (f *FS) FailCall(callIndex int, err error) (hasFailed func() bool) {
	var callCount atomic.Int64
	f.SetHook(func(Operation, string) error {
		if callCount.Add(1)-1 == int64(callIndex) {
			return err
		}
		return nil
	})
	return func() bool { return callCount.Load() > int64(callIndex) }
}

// SetCapacity limits the total size of all files. A write past it fails with syscall.ENOSPC.
func (f *FS) SetCapacity(capacityBytes int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.capacity = capacityBytes
}

// Crash returns an independent file system that holds only what was synced. f stays usable, so the
// result also serves as a snapshot of an old disk.
func (f *FS) Crash() *FS { return f.copyDurableState(func() bool { return false }) }

// CrashTorn is Crash, except that a subset of the unsynced sectors, truncations and directory
// entries, chosen by seed, survives too.
func (f *FS) CrashTorn(seed uint64) *FS {
	random := rand.New(rand.NewPCG(seed, 0))
	// The squared draw favours low loss rates, which leave the damage that is hardest to detect.
	lossRate := random.Float64()
	return f.copyDurableState(func() bool { return random.Float64() >= lossRate*lossRate })
}

func (f *FS) copyDurableState(isKept func() bool) *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	crashed := New()
	crashed.capacity, crashed.directories = f.capacity, maps.Clone(f.directories)
	crashed.mountPoints, crashed.recordedMountPoints = maps.Clone(f.mountPoints), maps.Clone(f.recordedMountPoints)
	crashed.hostName, crashed.hostFiles = f.hostName, maps.Clone(f.hostFiles)
	entries := maps.Clone(f.syncedFiles)
	maps.Copy(entries, f.files)
	for _, path := range slices.Sorted(maps.Keys(entries)) {
		source := f.syncedFiles[path]
		if isKept() {
			source = f.files[path]
		}
		if source != nil {
			contents := source.copyDurableContents(isKept)
			crashed.files[path] = &inode{contents: contents, syncedContents: slices.Clone(contents), badBlockOffsets: slices.Clone(source.badBlockOffsets)}
		}
	}
	crashed.syncedFiles = maps.Clone(crashed.files)
	return crashed
}

func (i *inode) copyDurableContents(isKept func() bool) []byte {
	contents := slices.Clone(i.syncedContents)
	for _, unsynced := range i.unsyncedChanges {
		if unsynced.isTruncation && isKept() {
			contents = unsynced.applyTo(contents)
		}
		for offset, data := unsynced.offset, unsynced.data; len(data) > 0; {
			length := min(int64(len(data)), sectorSize-offset%sectorSize)
			if isKept() {
				contents = change{offset: offset, data: data[:length]}.applyTo(contents)
			}
			offset, data = offset+length, data[length:]
		}
	}
	return contents
}
