package index

import (
	"context"
	"time"
)

// ReadGracePeriod is the time for which a replaced content of several photos stays readable, because a response that
// has started cannot switch to the new content.
const ReadGracePeriod = 15 * time.Second

// maxBacklogCount bounds the cost of CountBacklog.
const maxBacklogCount = 10000

// Garbage is a queued deletion.
type Garbage struct {
	// ID is that of the first of Photos. Without photos, it is a client.Attempt to cancel.
	ID     string
	Photos []Photo
}

func scanGarbage(row scanner) (garbage Garbage, err error) {
	var photos string
	if err = row.Scan(&garbage.ID, &photos); err == nil {
		garbage.Photos, _, err = parsePhotos(photos)
	}
	return garbage, err
}

// appendGarbage adds one deletion for photos, unless that is empty.
func appendGarbage(batch []Garbage, photos []Photo) []Garbage {
	if len(photos) == 0 {
		return batch
	}
	return append(batch, Garbage{photos[0].ID.String(), photos})
}

func (s session) queueGarbage(batch []Garbage) error {
	if len(batch) == 0 {
		return nil
	}
	rows := make([][3]any, len(batch))
	for position, garbage := range batch {
		var delay time.Duration
		if len(garbage.Photos) > 1 {
			delay = ReadGracePeriod
		}
		rows[position] = [3]any{garbage.ID, formatPhotos(garbage.Photos), delay.Milliseconds()}
	}
	_, err := s.execute(`INSERT INTO garbage SELECT value ->> 0, value ->> 1, {now} + CAST(value ->> 2 AS BIGINT) FROM {elements}`, encodeList(rows))
	return err
}

// discardRows runs a DELETE statement on objects, replaced or parts, and queues one deletion for each row with photos.
func (s session) discardRows(statement string, arguments ...any) (rowCount int, err error) {
	rows, err := queryRows(s, scanString, statement+` RETURNING photos`, arguments...)
	if err != nil {
		return 0, err
	}
	var batch []Garbage
	for _, row := range rows {
		photos, _, err := parsePhotos(row)
		if err != nil {
			return 0, err
		}
		batch = appendGarbage(batch, photos)
	}
	return len(rows), s.queueGarbage(batch)
}

// PostponeDeletion restarts the ReadGracePeriod of content, if it has been replaced.
func (x *Index) PostponeDeletion(ctx context.Context, content *Content) error {
	_, err := x.writeStatement(ctx, `UPDATE garbage SET due_time = {now} + $2 WHERE id = $1`, content.Photos[0].ID.String(), ReadGracePeriod.Milliseconds())
	return err
}

// ClaimGarbage returns the oldest due deletions, up to limit. Those that RemoveGarbage does not receive are due again after retryDelay.
func (x *Index) ClaimGarbage(ctx context.Context, limit int, retryDelay time.Duration) (claimed []Garbage, err error) {
	err = x.write(ctx, func(s session) error {
		if err := s.checkIdentity(); err != nil {
			return err
		}
		claimed, err = queryRows(s, scanGarbage, `UPDATE garbage SET due_time = {now} + $2
			WHERE id IN (SELECT id FROM garbage WHERE due_time <= {now} ORDER BY due_time LIMIT $1 {skip locked}) RETURNING id, photos`,
			limit, retryDelay.Milliseconds())
		return err
	})
	if err != nil {
		return nil, err
	}
	return claimed, nil
}

// ListGarbage returns up to limit deletions, due or not, in the order of their IDs after afterID.
func (x *Index) ListGarbage(ctx context.Context, afterID string, limit int) ([]Garbage, error) {
	return readRows(ctx, x, scanGarbage, `SELECT id, photos FROM garbage WHERE id > $1 ORDER BY id LIMIT $2`, afterID, limit)
}

// RemoveGarbage removes finished deletions from the queue.
func (x *Index) RemoveGarbage(ctx context.Context, ids []string) error {
	// Two gateways may have claimed the same rows. They lock them in one order, and so cannot deadlock.
	_, err := x.writeStatement(ctx, `DELETE FROM garbage WHERE id IN (SELECT id FROM garbage WHERE id {in texts} ORDER BY id {lock})`, encodeList(ids))
	return err
}

// CountBacklog returns the numbers of uncommitted attempts and of queued deletions, each up to maxBacklogCount.
func (x *Index) CountBacklog(ctx context.Context) (attemptCount, garbageCount int, err error) {
	err = x.read(ctx, func(s session) error {
		return s.queryRow(`SELECT (SELECT count(*) FROM (SELECT 1 FROM attempts LIMIT $1) AS a), (SELECT count(*) FROM (SELECT 1 FROM garbage LIMIT $1) AS g)`,
			maxBacklogCount).Scan(&attemptCount, &garbageCount)
	})
	return attemptCount, garbageCount, err
}
