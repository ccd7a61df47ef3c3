package vfs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// schedulers maps the number of a device to its *ioscheduler.Scheduler.
var schedulers sync.Map

func (osFS) GetScheduler(path string) *ioscheduler.Scheduler { return getScheduler(os.Stat(path)) }

// getScheduler returns an unshared scheduler after statErr, which the next use of the file reports.
func getScheduler(info os.FileInfo, statErr error) *ioscheduler.Scheduler {
	if statErr != nil {
		return ioscheduler.New()
	}
	device := info.Sys().(*syscall.Stat_t).Dev
	scheduler, found := schedulers.Load(device)
	if !found {
		scheduler, _ = schedulers.LoadOrStore(device, ioscheduler.New())
	}
	return scheduler.(*ioscheduler.Scheduler)
}

func addDiskWait(ctx context.Context, startTime time.Time) {
	ioscheduler.AddDiskWait(ctx, time.Since(startTime))
}

func (f *osFile) Load(ctx context.Context, class ioscheduler.Class, offset, length int64) error {
	if length == 0 || f.isCached(offset, length) {
		return nil
	}
	end, readaheadEnd := offset+length, offset+length
	if class.IsJob() {
		defer addDiskWait(ctx, time.Now())
		// Consecutive steps miss together. The first reads ahead for the others, which then use none of the job's share.
		if err := f.jobLoad.Acquire(ctx, 1); err != nil {
			return err
		}
		defer f.jobLoad.Release(1)
		if f.isCached(offset, length) {
			return nil
		}
		// With aligned ends, the 10 sources of a rebuild miss in the same step, and wait for their disks together.
		size := f.scheduler.GetJobOperationSize()
		readaheadEnd = (end + size - 1) / size * size
	}
	// Work that has started in time may go on past its start deadline, so only a later one ends the wait.
	if deadline := wait.GetStartDeadline(ctx); time.Until(deadline) > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	err := f.scheduler.Run(ctx, class, func() error {
		f.loadCount.Add(1)
		defer f.loadCount.Add(-1)
		err := f.fillCache(offset, end, readaheadEnd)
		if err == nil && readaheadEnd > end && f.scheduler.IsServingClients() {
			// The operation lasts until the device has read ahead. An error there belongs to a later step.
			_, _ = f.File.ReadAt([]byte{0}, readaheadEnd-1)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("read in %s: %w", GetDirectory(f), err)
	}
	return nil
}

func (f *osFile) ReadAt(destination []byte, offset int64) (count int, err error) {
	isServing := f.scheduler.IsServingClients()
	isCached := (isServing || f.allowsRawReads.Load()) && f.isCached(offset, int64(len(destination)))
	if isCached && f.tryRawRead(destination, offset) {
		return len(destination), nil
	}
	if isCached || !isServing {
		return f.File.ReadAt(destination, offset)
	}
	err = f.scheduler.Run(context.Background(), ioscheduler.Required, func() (err error) {
		count, err = f.File.ReadAt(destination, offset)
		return err
	})
	return count, err
}

// Sync schedules only the file's contents, because concurrent syncs share one commit of the file system's journal.
func (f *osFile) Sync() error {
	if f.scheduler.IsServingClients() {
		if err := f.WriteBack(context.Background(), ioscheduler.Required, 0); err != nil {
			return err
		}
	}
	return f.callWithDescriptor("fdatasync", unix.Fdatasync)
}

func (f *osFile) WriteBack(ctx context.Context, class ioscheduler.Class, endOffset int64) error {
	defer addDiskWait(ctx, time.Now())
	err := f.scheduler.Run(ctx, class, func() error {
		flags := unix.SYNC_FILE_RANGE_WRITE
		if f.scheduler.IsServingClients() {
			flags = unix.SYNC_FILE_RANGE_WRITE_AND_WAIT
		}
		return f.callWithDescriptor("sync_file_range", func(descriptor int) error { return unix.SyncFileRange(descriptor, 0, endOffset, flags) })
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
