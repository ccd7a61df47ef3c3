package client

import (
	"context"
	"time"
)

// FetchCoveredTime returns a time before which the backup and the attached peer site have every acknowledged upload. It is on
// the clock that gave now, before the call, and no later than the time that a restore would print. A cluster with neither
// returns now. It needs the write scope and a leading master. If ctx has no deadline, the timeout is 10 seconds.
func (c *Client) FetchCoveredTime(ctx context.Context, now time.Time) (time.Time, error) {
	if c.original.isClosed.Load() {
		return time.Time{}, ErrClosed
	}
	coverage, err := c.reader.FetchCoverage(ctx)
	if err != nil {
		return time.Time{}, convertError(err)
	}
	coveredTime := now.Add(-coverage.Age)
	if printedTime := coverage.BackupTime.Truncate(time.Second); !printedTime.IsZero() && printedTime.Before(coveredTime) {
		return printedTime, nil
	}
	return coveredTime, nil
}
