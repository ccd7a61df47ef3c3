package index

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/client"
)

// ErrWriteAbandoned refuses the commit of photos that are already queued for deletion.
var ErrWriteAbandoned = errors.New("the write was abandoned, because it stored no photo within the orphan delay")

// Write is one request that stores photos.
type Write struct {
	// ID is random.
	ID string
	// Attempts holds the acknowledged attempt of each photo.
	Attempts []client.Attempt
	// Source is nil unless the write is a copy.
	Source *Source
}

// RecordAttempt must succeed before attempt is sent to the store. Its row is the proof that the photo is the gateway's.
func (x *Index) RecordAttempt(ctx context.Context, writeID string, attempt client.Attempt) error {
	rowCount, err := x.writeStatement(ctx, `INSERT INTO attempts SELECT $1, $2, {now} FROM settings WHERE cluster_id = $3`, writeID, string(attempt), x.clusterID)
	if err == nil && rowCount == 0 {
		return cmp.Or(x.Verify(ctx), ErrWriteAbandoned)
	}
	return err
}

// commitAttempts competes with abandonWrites for each row, so no timeout has to be long enough for safety.
func (s session) commitAttempts(write Write) error {
	if len(write.Attempts) == 0 {
		return nil
	}
	rowCount, err := s.execute(`DELETE FROM attempts WHERE write_id = $2 AND attempt {in texts}`, encodeList(write.Attempts), write.ID)
	if err == nil && int(rowCount) != len(write.Attempts) {
		return ErrWriteAbandoned
	}
	return err
}

// AbandonWrite queues the uncommitted attempts of a write for cancellation. It is safe while the outcome of the
// commit is unknown.
func (x *Index) AbandonWrite(ctx context.Context, writeID string) error {
	_, err := x.abandonWrites(WithAbandonmentCheck(ctx, nil), `write_id = $1`, writeID)
	return err
}

// ExpireWrites abandons a batch of the writes that have recorded no attempt for maxIdleTime.
func (x *Index) ExpireWrites(ctx context.Context, maxIdleTime time.Duration) (attemptCount int, err error) {
	return x.abandonWrites(ctx, `write_id IN (SELECT write_id FROM attempts GROUP BY write_id HAVING max(creation_time) <= {now} - $1 LIMIT $2)`,
		maxIdleTime.Milliseconds(), expiryBatchSize)
}

func (x *Index) abandonWrites(ctx context.Context, condition string, arguments ...any) (attemptCount int, err error) {
	err = x.write(ctx, func(s session) error {
		attempts, err := queryRows(s, scanString, `DELETE FROM attempts WHERE `+condition+` RETURNING attempt`, arguments...)
		if err != nil {
			return err
		}
		cancellations := make([]Garbage, len(attempts))
		for position, attempt := range attempts {
			cancellations[position].ID = attempt
		}
		attemptCount = len(attempts)
		return s.queueGarbage(cancellations)
	})
	return attemptCount, err
}
