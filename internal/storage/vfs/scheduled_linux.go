package vfs

import (
	"context"
	"errors"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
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

// isCached reports whether a range can be read without the device, and starts no read. RWF_NOWAIT alone would start
// one on a miss. Before Linux 6.5, which added cachestat, every range counts as a miss.
func (f *osFile) isCached(offset, length int64) bool {
	pageSize := int64(os.Getpagesize())
	pageCount := (offset+length-1)/pageSize - offset/pageSize + 1
	var status unix.Cachestat_t
	err := f.callWithDescriptor("cachestat", func(descriptor int) error {
		return unix.Cachestat(uint(descriptor), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &status, 0)
	})
	if err != nil || int64(status.Cache) < pageCount {
		return false
	}
	// cachestat also counts the pages whose read is in progress.
	return f.loadCount.Load() == 0 || !errors.Is(f.callWithDescriptor("preadv2", func(descriptor int) error {
		_, err := unix.Preadv2(descriptor, [][]byte{{0}}, offset+length-1, unix.RWF_NOWAIT)
		return err
	}), unix.EAGAIN)
}

func (f *osFile) Load(ctx context.Context, class ioscheduler.Class, offset, length int64) error {
	if length == 0 || f.isCached(offset, length) {
		return nil
	}
	loadSize := length
	if class.IsJob() {
		// Consecutive steps miss together. The first reads ahead for the others, which then use none of the job's share.
		if err := f.jobLoad.Acquire(ctx, 1); err != nil {
			return err
		}
		defer f.jobLoad.Release(1)
		if f.isCached(offset, length) {
			return nil
		}
		loadSize = max(length, jobReadaheadSize)
	}
	return f.scheduler.Run(ctx, class, func() error {
		f.loadCount.Add(1)
		defer f.loadCount.Add(-1)
		// The hint reads exactly the range, with one request if it is contiguous. Without it, the kernel
		// takes adjacent photos for a sequential scan, and reads far past them.
		_ = f.callWithDescriptor("fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, offset, loadSize, unix.FADV_WILLNEED) })
		scratch := buffer.Get(int(length))
		defer scratch.Release()
		_, err := f.File.ReadAt(scratch.Bytes, offset)
		return err
	})
}

func (f *osFile) ReadAt(destination []byte, offset int64) (count int, err error) {
	if !f.scheduler.IsServingClients() || f.isCached(offset, int64(len(destination))) {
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
