// Package ioscheduler orders the work of a disk, and paces jobs beside foreground work. See "Pacing" in
// docs/lifecycle.md.
package ioscheduler

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// Class is a kind of work. Requests between servers carry its value.
type Class uint8

// The classes before UrgentRepair are foreground work.
const (
	// Read is a photo for which a client waits.
	Read Class = iota
	// RangeRead is one of the 10 inputs of a reconstruction.
	RangeRead
	// IndexRead precedes a Read.
	IndexRead
	// Required is a write, or a read whose caller cannot handle a refusal.
	Required
	// UrgentRepair restores data that has little redundancy left.
	UrgentRepair
	Repair
	Seal
	Move
	// Overdue is a seal or a scrub that has fallen behind.
	Overdue
	Scrub
	classCount
)

// IsJob reports whether c is background work. An unknown value counts as Scrub.
func (c Class) IsJob() bool { return c >= UrgentRepair }

func (c Class) isClientRead() bool { return c < Required }

// getRank returns the position of c in a disk's queue. A reconstruction waits for the slowest of its ranges, so
// they are first. A lookup follows the reads, so that an overloaded disk refuses a request before it has cost anything.
func (c Class) getRank() int {
	switch c {
	case RangeRead:
		return 0
	case Read:
		return 1
	case IndexRead, Required:
		return 2
	default:
		return 3
	}
}

type jobKey struct{}

type jobState struct {
	class    Class
	diskWait atomic.Int64
	// transferSlots is created by the first paced transfer.
	transferSlots     *semaphore.Weighted
	transferSlotsOnce sync.Once
}

// WithJobClass returns a context for the steps of a job of class.
func WithJobClass(ctx context.Context, class Class) context.Context {
	return context.WithValue(ctx, jobKey{}, &jobState{class: class})
}

// GetJobClass returns the class that WithJobClass has set, or Repair.
func GetJobClass(ctx context.Context) Class {
	if job, found := ctx.Value(jobKey{}).(*jobState); found {
		return job.class
	}
	return Repair
}

// AddDiskWait records that the job of ctx, if any, has waited for a disk of any server.
func AddDiskWait(ctx context.Context, duration time.Duration) {
	if job, found := ctx.Value(jobKey{}).(*jobState); found && duration > 0 {
		job.diskWait.Add(int64(duration))
	}
}

// GetDiskWait returns the sum of AddDiskWait.
func GetDiskWait(ctx context.Context) time.Duration {
	if job, found := ctx.Value(jobKey{}).(*jobState); found {
		return time.Duration(job.diskWait.Load())
	}
	return 0
}
