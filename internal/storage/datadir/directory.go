package datadir

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// Subdirectory holds one kind of file in a data directory.
type Subdirectory string

// The subdirectories of a data directory.
const (
	Journals Subdirectory = "journals"
	Replicas Subdirectory = "replicas"
	Shards   Subdirectory = "shards"
)

var subdirectories = []Subdirectory{Journals, Replicas, Shards}

const probeFileName = "probe"

// configuration is what a Directory passes on to its replacement.
type configuration struct {
	Path string
	// Index is the position in Set.ListAll, which stays the same until the server stops.
	Index int
	// IsLog is set for Options.LogDirectory.
	IsLog bool

	absolutePath string
	// isConfigured is set if the path is an argument of Open.
	isConfigured bool
	// operationCount is the number of operations that are running at the path, for any Directory.
	operationCount *atomic.Int64
}

// Directory is one data directory, usually a disk. It never returns to service: a new disk at its path gets another Directory.
type Directory struct {
	configuration
	// IsNew is set if the directory has entered service empty, after Open.
	IsNew bool
	// Scheduler is set if the directory was ever in service.
	Scheduler *ioscheduler.Scheduler

	set *Set
	// locks is guarded by the mutex of set.
	locks []io.Closer
	// failure is set once, also by the end of a drain.
	failure atomic.Pointer[error]
	// isDraining is cleared only once the end of the drain is durable.
	isDraining, isDrained atomic.Bool
	// replacementErr is the reason why the latest attempt to use a new disk at the path has failed.
	replacementErr atomic.Pointer[error]
	ioErrorCount   atomic.Int64
	// failed is closed when failure is set.
	failed    chan struct{}
	isProbing atomic.Bool
	// isInspecting is set while the check of Inspect runs.
	isInspecting atomic.Bool
	// isExhausted is set if the last probe ran out of space. usage shows neither a quota nor a lack of inodes.
	isExhausted atomic.Bool
	// hasSpaceError makes the next Inspect start a probe, so a full disk gets at most one for each heartbeat.
	hasSpaceError atomic.Bool
	// probeMutex serializes probes, which share their file names.
	probeMutex sync.Mutex
	// stalledCount is the number of operations that have been running for StallTimeout.
	stalledCount atomic.Int64
	// usage is the latest result of GetUsage. It is set if the directory was ever in service.
	usage atomic.Pointer[vfs.Usage]
	// reserveMutex serializes the changes of the size of the reserve.
	reserveMutex sync.Mutex
	// initialStates holds the state files during Open.
	initialStates map[StateFile]stateCopy
	// stateMutex serializes the writes of the state files other than expectedFile.
	stateMutex sync.Mutex
	// expectedMutex serializes the writes of expectedFile, of which the directory durably holds expectedVersion.
	expectedMutex   sync.Mutex
	expectedVersion atomic.Uint64
	// record is what its expectedFile should hold. It is guarded by the mutex of the expectationStore.
	record directoryRecord
	// expectedWriteCount is the number of those writes that are running or waiting.
	expectedWriteCount atomic.Int64
}

func (s *Set) newDirectory(config configuration) *Directory {
	config.operationCount = cmp.Or(config.operationCount, new(atomic.Int64))
	return &Directory{configuration: config, set: s, failed: make(chan struct{})}
}

// Join returns the path of a file in a subdirectory.
func (d *Directory) Join(subdirectory Subdirectory, name string) string {
	return filepath.Join(d.Path, string(subdirectory), name)
}

// ListFiles returns the file names in a subdirectory, except for that of its owner file.
func (d *Directory) ListFiles(subdirectory Subdirectory) ([]string, error) {
	names, err := d.set.FS.ListDirectory(d.Join(subdirectory, ""))
	return slices.DeleteFunc(names, isOwnerFile), err
}

// IsFailed reports whether the directory is out of service.
func (d *Directory) IsFailed() bool { return d.failure.Load() != nil }

// ReportError starts a write probe in the background, and takes the directory out of service if the
// probe fails too. One bad file or a full disk therefore does not cost the directory's other files.
func (d *Directory) ReportError(err error) {
	if isDeviceError(err) {
		d.ioErrorCount.Add(1)
		d.startProbe()
	} else if isSpaceError(err) {
		d.hasSpaceError.Store(true)
	}
}

// CountIOErrors returns the number of errors for which ReportError has suspected the device.
func (d *Directory) CountIOErrors() int64 { return d.ioErrorCount.Load() }

func (d *Directory) startProbe() {
	if d.IsFailed() || !d.isProbing.CompareAndSwap(false, true) {
		return
	}
	d.set.startTask(func() {
		defer d.isProbing.Store(false)
		d.runProbe()
	})
}

func (d *Directory) runProbe() {
	err := d.RunOperation(d.probe)
	if d.isExhausted.Store(isSpaceError(err)); isDeviceError(err) {
		d.MarkFailed(err)
	}
}

func isSpaceError(err error) bool { return err != nil && errcode.Classify(err) == errcode.OutOfSpace }

// isDeviceError reports whether err may come from a failed device rather than an exhausted resource.
func isDeviceError(err error) bool {
	return err != nil && errcode.Classify(err) == errcode.Internal && !IsResourceError(err)
}

// IsResourceError reports whether err is a lack of descriptors or memory, which says nothing about a file.
func IsResourceError(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

func (d *Directory) probe() error {
	d.probeMutex.Lock()
	defer d.probeMutex.Unlock()
	if err := d.verifyStateFiles(new(atomic.Int64)); err != nil {
		return err
	}
	if err := d.probeWrites(); err != nil {
		return err
	}
	if err := d.fillReserve(); err != nil {
		return err
	}
	return d.createStateFiles()
}

func (d *Directory) probeWrites() error {
	for _, subdirectory := range subdirectories {
		if err := d.probeSubdirectory(subdirectory); err != nil {
			return err
		}
	}
	path := filepath.Join(d.Path, probeFileName)
	if err := vfs.ReplaceFile(d.set.FS, path, []byte(probeFileName)); err != nil {
		return err
	}
	return d.set.FS.Remove(path)
}

// probeSubdirectory checks that subdirectory can be listed and accepts a new file.
func (d *Directory) probeSubdirectory(subdirectory Subdirectory) error {
	if _, err := d.ListFiles(subdirectory); err != nil {
		return err
	}
	path := d.Join(subdirectory, probeFileName+vfs.TemporarySuffix)
	file, err := d.set.FS.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), d.set.FS.Remove(path))
}

func (d *Directory) updateUsage() error {
	usage, err := d.set.FS.GetUsage(d.Path)
	d.usage.Store(&usage)
	return err
}

func isProbeFile(name string) bool {
	return name == probeFileName+vfs.TemporarySuffix || strings.HasPrefix(name, aliasProbePrefix)
}

// FindVolumeFile returns the path of any file in a subdirectory that is not left from a probe, or "".
func (d *Directory) FindVolumeFile() (string, error) {
	for _, subdirectory := range subdirectories {
		names, err := d.ListFiles(subdirectory)
		if names = slices.DeleteFunc(names, isProbeFile); len(names) > 0 {
			return d.Join(subdirectory, names[0]), nil
		} else if err != nil && !errors.Is(err, os.ErrNotExist) {
			return "", err
		}
	}
	return "", nil
}

// mayHaveVolumeFiles reports whether a subdirectory has a file or cannot be listed.
func (d *Directory) mayHaveVolumeFiles() bool {
	path, err := d.FindVolumeFile()
	return path != "" || err != nil
}

// MarkFailed takes the directory out of service.
func (d *Directory) MarkFailed(err error) {
	if !d.failure.CompareAndSwap(nil, &err) {
		return
	}
	close(d.failed)
	if !slices.Contains(d.set.ListAll(), d) {
		return
	}
	if !d.IsDrained() {
		d.set.logger.Error("data directory is out of service", "path", d.Path, "error", err)
	}
	d.set.mutex.Lock()
	handlers := d.set.failureHandlers
	d.set.mutex.Unlock()
	for _, handleFailure := range handlers {
		handleFailure(d)
	}
}

// prepareSubdirectories locks the subdirectories and removes the files of interrupted installs. It syncs
// them, because a process that was killed after a rename leaves a name that is visible but not durable.
func (d *Directory) prepareSubdirectories() error {
	for _, subdirectory := range subdirectories {
		if err := d.claimSubdirectory(subdirectory); err != nil {
			return err
		}
		names, err := d.ListFiles(subdirectory)
		for _, name := range names {
			if strings.HasSuffix(name, vfs.TemporarySuffix) {
				err = errors.Join(err, d.set.FS.Remove(d.Join(subdirectory, name)))
			}
		}
		if err := errors.Join(err, d.set.FS.SyncDirectory(d.Join(subdirectory, ""))); err != nil {
			return err
		}
	}
	return errors.Join(d.set.FS.SyncDirectory(d.Path), d.updateUsage())
}

// open creates only a configured directory. The path of an added one may be that of another machine.
func (d *Directory) open(mounts expectedMounts) error {
	if err := d.checkMount(mounts); err != nil {
		return err
	}
	if d.isConfigured {
		if err := d.set.FS.CreateDirectory(d.Path); err != nil {
			return err
		}
	}
	if err := d.acquireLock(d.Path); err != nil {
		return err
	}
	return d.createSubdirectories()
}

func (d *Directory) createSubdirectories() error {
	d.Scheduler = d.set.FS.GetScheduler(d.Path)
	for _, subdirectory := range subdirectories {
		if err := d.set.FS.CreateDirectory(d.Join(subdirectory, "")); err != nil {
			return err
		}
	}
	return nil
}
