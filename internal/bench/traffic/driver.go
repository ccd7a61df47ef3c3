package traffic

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// operationTimeout is well above the promised read duration, so that a slow read differs from a failed one.
	operationTimeout = 10 * time.Second
	// recoveryTimeout is the time for which the load and audit phases retry an operation.
	recoveryTimeout = 30 * time.Second
	retryInterval   = 100 * time.Millisecond
)

// Driver runs the phases of a benchmark, one at a time.
type Driver struct {
	Store   Store
	Catalog *Catalog
	// BatchConcurrency is the number of operations in flight during LoadDataset and AuditPhotos.
	BatchConcurrency int
}

// LoadDataset uploads the owned photos with an index below photoCount that follow those in the catalog.
func (d *Driver) LoadDataset(ctx context.Context, photoCount int) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(d.BatchConcurrency)
	for int(d.Catalog.nextIndex) < photoCount && groupContext.Err() == nil {
		e := d.Catalog.allocateEntry()
		group.Go(func() error {
			return retryOperation(groupContext, func() error { return d.uploadPhoto(groupContext, int(e.Photo.Index), e, history.Now()) })
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("upload the dataset: %w", err)
	}
	d.Catalog.sortEntries()
	return context.Cause(ctx)
}

// AuditPhotos reads every owned photo, deleted or not, and returns the last read of each.
func (d *Driver) AuditPhotos(ctx context.Context) (*history.History, error) {
	entries := d.Catalog.listOwnedEntries()
	reads := make(history.ReadList, len(entries))
	var samples errorSamples
	// The store has had its time to recover once one photo has exhausted its retries.
	retryContext, stopRetries := context.WithCancel(ctx)
	defer stopRetries()
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range d.BatchConcurrency {
		workers.Go(func() {
			for index := int(nextIndex.Add(1) - 1); index < len(entries) && ctx.Err() == nil; index = int(nextIndex.Add(1) - 1) {
				if err := retryOperation(retryContext, func() (err error) {
					reads[index], _, err = d.readPhoto(ctx, operation{scheduled: history.Now(), readerIndex: index, entry: entries[index]})
					return err
				}); err != nil {
					samples.addError("audit", err)
					stopRetries()
				}
			}
		})
	}
	workers.Wait()
	return &history.History{Photos: d.Catalog.ListPhotos(), AuditReads: reads, ErrorSamples: samples.texts}, context.Cause(ctx)
}

func retryOperation(ctx context.Context, attempt func() error) error {
	deadline := time.Now().Add(recoveryTimeout)
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		code := errcode.Classify(err)
		isPermanent := code == errcode.Unauthorized || code == errcode.TooLarge || code == errcode.InvalidArgument
		if isPermanent || time.Now().After(deadline) || !wait.Sleep(ctx, retryInterval) {
			return err
		}
	}
}

func (d *Driver) uploadPhoto(ctx context.Context, readerIndex int, e *entry, scheduled history.Time) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	body := buffer.Get(e.content.getSize())
	e.content.copyTo(body.Bytes)
	reference, err := d.Store.Put(ctx, readerIndex, body.Bytes)
	if err != nil {
		return err // The body stays out of the pool: net/http may still read it after a failure.
	}
	body.Release()
	e.ID, e.Photo.Volume, e.Photo.Upload = reference.ID, reference.Volume, history.Interval{Start: scheduled, End: history.Now()}
	d.Catalog.addEntry(e)
	return nil
}

func (d *Driver) deletePhoto(ctx context.Context, next operation) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	next.entry.isDeleteInvoked.Store(true)
	next.entry.Photo.Delete.Start = next.scheduled
	if err := d.Store.Delete(ctx, next.readerIndex, next.entry.getReference()); err != nil {
		return err
	}
	next.entry.Photo.Delete.End = history.Now()
	return nil
}

// readPhoto returns an error exactly if the outcome is history.Failed.
func (d *Driver) readPhoto(ctx context.Context, next operation) (read history.Read, servedBytes int, err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	request := next.entry.newReadRequest()
	if next.rangeLength > 0 {
		request.IsRange, request.Offset, request.Length = true, next.rangeOffset, next.rangeLength
	}
	isExact, err := d.Store.Get(ctx, next.readerIndex, request)
	read = history.Read{Start: next.scheduled, LatencyMicroseconds: uint32(history.Now() - next.scheduled), PhotoIndex: next.entry.Photo.Index}
	switch {
	case err == nil && isExact:
		read.Outcome, servedBytes = history.Exact, request.Length
	case err == nil:
		read.Outcome = history.Mismatch
	case errcode.Classify(err) == errcode.NotFound:
		read.Outcome, err = history.NotFound, nil
	default:
		read.Outcome = history.Failed
	}
	return read, servedBytes, err
}

// errorSamples keeps the text of the first errors of a phase.
type errorSamples struct {
	mutex sync.Mutex
	texts []string
	// volumeErrors is history.History.VolumeErrors.
	volumeErrors map[history.VolumeSecond]string
}

func (s *errorSamples) addVolumeError(group history.VolumeSecond, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.volumeErrors == nil {
		s.volumeErrors = map[history.VolumeSecond]string{}
	}
	if _, found := s.volumeErrors[group]; !found {
		s.volumeErrors[group] = err.Error()
	}
}

func (s *errorSamples) addError(operationName string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.texts) < history.MaxSampleCount {
		s.texts = append(s.texts, fmt.Sprintf("%s at %s: %v", operationName, time.Now().UTC().Format("15:04:05.000"), err))
	}
}
