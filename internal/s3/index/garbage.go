package index

import (
	"context"
	"slices"
	"strings"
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

func (s session) discardPhotos(photos []Photo) error {
	if len(photos) == 0 {
		return nil
	}
	var delay time.Duration
	if len(photos) > 1 {
		delay = ReadGracePeriod
	}
	_, err := s.execute(`INSERT INTO garbage VALUES ($1, $2, {now} + $3)`, photos[0].ID.String(), formatPhotos(photos), delay.Milliseconds())
	return err
}

// discardRows runs a DELETE statement on one object or on parts, and queues their photos as one entry.
func (s session) discardRows(statement string, arguments ...any) error {
	rows, err := queryRows(s, scanString, statement+` RETURNING photos`, arguments...)
	if err != nil {
		return err
	}
	photos, _, err := parsePhotos(strings.Join(rows, " "))
	if err != nil {
		return err
	}
	return s.discardPhotos(photos)
}

// PostponeDeletion restarts the ReadGracePeriod of content, if it has been replaced.
func (x *Index) PostponeDeletion(ctx context.Context, content *Content) error {
	_, err := x.writeStatement(ctx, `UPDATE garbage SET due_time = {now} + $2 WHERE id = $1`, content.Photos[0].ID.String(), ReadGracePeriod.Milliseconds())
	return err
}

// ClaimGarbage returns the oldest due deletions, up to limit. Those that RemoveGarbage does not receive are due again after retryDelay.
func (x *Index) ClaimGarbage(ctx context.Context, limit int, retryDelay time.Duration) (claimed []Garbage, err error) {
	err = x.write(ctx, func(s session) error {
		if err := s.checkCluster(); err != nil {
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
	return x.write(ctx, func(s session) error {
		for _, id := range slices.Sorted(slices.Values(ids)) {
			if _, err := s.execute(`DELETE FROM garbage WHERE id = $1`, id); err != nil {
				return err
			}
		}
		return nil
	})
}

// CountBacklog returns the numbers of uncommitted attempts and of queued deletions, each up to maxBacklogCount.
func (x *Index) CountBacklog(ctx context.Context) (attemptCount, garbageCount int, err error) {
	err = x.read(ctx, func(s session) error {
		return s.queryRow(`SELECT (SELECT count(*) FROM (SELECT 1 FROM attempts LIMIT $1) AS a), (SELECT count(*) FROM (SELECT 1 FROM garbage LIMIT $1) AS g)`,
			maxBacklogCount).Scan(&attemptCount, &garbageCount)
	})
	return attemptCount, garbageCount, err
}
