package shardstore

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/progress"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const verifiedBytesPerCPUSecond = 1e9

// Scrub reads back every copy of volume, and returns the number that are corrupt.
func (s *Store) Scrub(ctx context.Context, volume clustermap.VolumeID, counter *progress.Counter) (corruptFileCount int, err error) {
	for _, stored := range s.listCopies(volume) {
		verifyErr := s.verifyCopy(ctx, stored, counter)
		if errors.Is(verifyErr, errcode.Corrupt) {
			corruptFileCount++
		} else if !stored.isClaimed.Load() {
			err = errors.Join(err, verifyErr)
		}
	}
	return corruptFileCount, err
}

// Adopt reads back a local copy of a shard and renews its install ID, so that no earlier drop order
// can remove it. It returns false if there is no intact copy.
func (s *Store) Adopt(ctx context.Context, volume clustermap.VolumeID, generation clustermap.Generation, shardIndex int, counter *progress.Counter) (isAdopted bool, err error) {
	selected := selector{volume: volume, generation: generation, shardIndex: shardIndex}
	for _, stored := range s.listCopies(volume) {
		if selected.matchCopy(stored) && s.verifyCopy(ctx, stored, counter) == nil && stored.isClaimed.CompareAndSwap(false, true) {
			err := s.renewInstallID(stored)
			return err == nil, err
		}
	}
	return false, ctx.Err()
}

func (s *Store) renewInstallID(stored *storedCopy) error {
	adopted := &storedCopy{name: stored.name, directory: stored.directory, file: stored.file}
	adopted.name.InstallID = clustermap.NewRandomID[clustermap.InstallID]()
	if err := stored.file.Rename(adopted.getPath()); err != nil {
		stored.isClaimed.Store(false)
		stored.directory.ReportError(err)
		return err
	}
	err := s.syncDirectory(stored.directory)
	stored.directory.ReportError(err)
	adopted.isVerified.Store(err == nil)
	if !s.replaceCopy(stored.name.Volume, stored, adopted) {
		return newFailedDirectoryError(stored)
	}
	return err
}

func newFailedDirectoryError(stored *storedCopy) error {
	return errcode.Unavailable.Errorf("data directory %s of shard file %s is out of service", stored.directory.Path, stored.name)
}

func (s *Store) verifyCopy(ctx context.Context, stored *storedCopy, counter *progress.Counter) error {
	// Cached pages would hide damage on the device, and evicting them would slow the reads of popular photos.
	var file *shard.File // It is read only if the operation has returned.
	err := stored.directory.RunOperation(func() (err error) {
		file, err = s.reopenFile(vfs.DirectReadFS{FS: s.node.Directories.FS}, stored)
		return err
	})
	if err != nil {
		return err
	}
	defer file.Close()
	if err := s.verifyBody(ctx, stored, file, counter); err != nil {
		return err
	}
	if !stored.isVerified.Swap(true) {
		s.node.MarkChanged(stored.name.Volume)
	}
	return nil
}

// verifyMarkedCopies returns to service each copy of directory that had an I/O error before the start, and now reads back intact.
func (s *Store) verifyMarkedCopies(ctx context.Context, directory *datadir.Directory) {
	for hasPendingCopy := true; hasPendingCopy; hasPendingCopy = hasPendingCopy && wait.Sleep(ctx, maintenanceInterval) {
		hasPendingCopy = false
		for _, stored := range s.listDirectoryCopies(directory) {
			if stored.hasIOErrorMark.Load() {
				err := s.recordError(stored, s.verifyMarkedCopy(ctx, stored))
				stored.hasIOErrorMark.Store(err != nil && !errors.Is(err, errcode.Corrupt))
				hasPendingCopy = hasPendingCopy || stored.hasIOErrorMark.Load()
			}
		}
	}
}

func (s *Store) verifyMarkedCopy(ctx context.Context, stored *storedCopy) error {
	var file *shard.File // It is read only if the operation has returned.
	err := stored.directory.RunOperation(func() (err error) {
		file, err = s.openFile(vfs.DirectReadFS{FS: s.node.Directories.FS}, stored)
		return err
	})
	if err != nil {
		return err
	}
	defer file.Close()
	if err := s.verifyBody(ioscheduler.WithJobClass(ctx, ioscheduler.UrgentRepair), stored, file, new(progress.Counter)); err != nil {
		return err
	}
	if err := stored.directory.RunOperation(func() error { return s.removeMarks(stored) }); err != nil {
		return err
	}
	stored.isCorrupt.Store(false)
	s.node.MarkChanged(stored.name.Volume)
	return nil
}

// verifyBody checks every block of file, which is another descriptor of stored.
func (s *Store) verifyBody(ctx context.Context, stored *storedCopy, file *shard.File, counter *progress.Counter) error {
	bodySize := file.Header.GetBodySize(stored.name.ShardIndex)
	counter.TotalBytes.Add(bodySize)
	class := ioscheduler.GetJobClass(ctx)
	disk := stored.directory.Scheduler
	for nextOffset := int64(0); nextOffset < bodySize; {
		offset, length := nextOffset, min(disk.GetJobOperationSize(), bodySize-nextOffset)
		nextOffset += length
		finishStep, err := s.node.Pacer.StartStep(ctx, class)
		if err != nil {
			return err
		}
		startTime := time.Now()
		err = disk.Run(ctx, class, func() error {
			return stored.directory.RunOperation(func() error { return file.VerifyBlocks(offset, length) })
		})
		// One call reads and checks the blocks, so its time on the CPU can only be estimated.
		ioscheduler.AddDiskWait(ctx, time.Since(startTime)-time.Duration(length)*time.Second/verifiedBytesPerCPUSecond)
		if finishStep(); err != nil {
			return s.recordError(stored, err)
		}
		counter.DoneBytes.Add(length)
	}
	return nil
}

// checkPresence marks stored as corrupt if its file was removed, resized or replaced by another shard.
func (s *Store) checkPresence(stored *storedCopy) {
	stored.directory.RunCheck(func() { s.checkHeader(s.node.Directories.FS, stored) })
}

func (s *Store) checkHeader(fs vfs.FS, stored *storedCopy) {
	if file, err := s.reopenFile(fs, stored); err == nil {
		_ = file.Close() // The descriptor was only read.
	}
}

// reopenFile opens stored by its path, because its own descriptor still reads a file that was removed
// or replaced. It marks the copy as corrupt if the header or the size has changed.
func (s *Store) reopenFile(fs vfs.FS, stored *storedCopy) (*shard.File, error) {
	if stored.isCorrupt.Load() {
		return nil, errcode.Corrupt.Errorf("shard file %s has failed an earlier check", stored.name)
	}
	file, err := s.openFile(fs, stored)
	if err != nil {
		return nil, s.recordError(stored, err)
	}
	if err = file.VerifySize(); err == nil && !file.Header.Equal(&stored.file.Header.Manifest) {
		err = errcode.Corrupt.Errorf("header has changed since the file was loaded")
	}
	if err != nil {
		return nil, errors.Join(s.recordError(stored, err), file.Close())
	}
	return file, nil
}
