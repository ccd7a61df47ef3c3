package index

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// leaseDuration is the time for which the index is used after the start of a successful Verify. It bounds the reads
// from a primary that has lost its synchronous standby, and from a SQLite file that has been replaced.
const leaseDuration = 5 * time.Second

const leaseRenewalInterval = time.Second

var errCommitInDoubt = errors.New("PostgreSQL has canceled the wait of a commit for its synchronous standby, so a failover may revert that commit")

// verification is the evidence that the database is this process's index, and that it can commit.
type verification struct {
	// expected is nil until the index is bound. From then on, every new connection is verified, and every session needs a lease.
	expected atomic.Pointer[identity]
	// lease is nil after a failed Verify.
	lease atomic.Pointer[lease]
	// doubtCount counts the occurrences of errCommitInDoubt.
	doubtCount atomic.Uint64
	// server holds the result of verifyConnection for the newest connection to PostgreSQL.
	server atomic.Value
	probes singleflight.Group
}

// lease is valid for leaseDuration, unless verification.doubtCount changes.
type lease struct {
	startTime  time.Time
	doubtCount uint64
}

func (x *Index) startVerification(ctx context.Context) error {
	x.expected.Store(new(x.identity))
	return x.Verify(ctx)
}

// RenewLease keeps requests from waiting for Verify, until ctx ends.
func (x *Index) RenewLease(ctx context.Context) {
	for wait.Sleep(ctx, leaseRenewalInterval) {
		_ = x.Verify(ctx) // The next session repeats it, and returns its error.
	}
}

// Verify fails unless the database is the bound index, and everything that is visible in it survives a failover.
// Concurrent calls share one probe.
func (x *Index) Verify(ctx context.Context) error {
	_, err, _ := x.probes.Do("", func() (_ any, err error) {
		ctx, cancel := detachContext(ctx, queryTimeout)
		defer cancel()
		next := &lease{time.Now(), x.doubtCount.Load()}
		if err = x.runProbe(ctx); err != nil {
			next = nil
		}
		x.lease.Store(next)
		return nil, err
	})
	return err
}

func (x *Index) runProbe(ctx context.Context) error {
	if x.file == nil {
		return x.probePostgres(ctx)
	}
	if err := x.file.checkPath(); err != nil {
		return err
	}
	return session{x, ctx, x.prober}.checkIdentity()
}

// runWithLease calls run once the index has a valid lease, and replaces a result that may rest on a commit in doubt.
func (x *Index) runWithLease(ctx context.Context, run func() error) error {
	current, doubtCount := x.lease.Load(), x.doubtCount.Load()
	if x.expected.Load() != nil && (current == nil || current.doubtCount != doubtCount || time.Since(current.startTime) > leaseDuration) {
		if err := x.Verify(ctx); err != nil {
			return err
		}
	}
	return x.rejectDoubt(doubtCount, run())
}

// rejectDoubt returns err if doubtCount is still previousCount.
func (v *verification) rejectDoubt(previousCount uint64, err error) error {
	if v.doubtCount.Load() != previousCount {
		return errCommitInDoubt
	}
	return err
}
