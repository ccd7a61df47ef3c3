package index

import (
	"context"
	"time"
)

// The table replaced retains the photos of overwritten objects. An index that is recovered to a time before the
// overwrite names them again, so they enter the deletion queue only once no restore can need that time.

func (s session) retainPhotos(name Name, photos []Photo) error {
	if len(photos) == 0 {
		return nil
	}
	_, err := s.execute(`INSERT INTO replaced VALUES ($1, $2, $3, $4, NULL)`, photos[0].ID.String(), formatPhotos(photos), name.Bucket, []byte(name.Key))
	return err
}

// CountReplaced returns the number of retained versions, up to maxBacklogCount.
func (x *Index) CountReplaced(ctx context.Context) (versionCount int, err error) {
	err = x.read(ctx, func(s session) error {
		return s.queryRow(`SELECT count(*) FROM (SELECT 1 FROM replaced LIMIT $1) AS r`, maxBacklogCount).Scan(&versionCount)
	})
	return versionCount, err
}

// ObserveReplaced gives up to limit retained versions a time that follows the commit of their overwrite. The
// overwriting transaction cannot know one.
func (x *Index) ObserveReplaced(ctx context.Context, limit int) (versionCount int, err error) {
	rowCount, err := x.writeStatement(ctx, `UPDATE replaced SET observation_time = {clock}
		WHERE id IN (SELECT id FROM replaced WHERE observation_time IS NULL LIMIT $1 {skip locked})`, limit)
	return int(rowCount), err
}

// ReleaseReplaced queues up to limit versions for deletion, which ObserveReplaced has seen by coveredTime.
func (x *Index) ReleaseReplaced(ctx context.Context, coveredTime time.Time, limit int) (versionCount int, err error) {
	err = x.write(ctx, func(s session) (err error) {
		versionCount, err = s.discardRows(`DELETE FROM replaced
			WHERE id IN (SELECT id FROM replaced WHERE observation_time <= $1 ORDER BY observation_time LIMIT $2 {skip locked})`, coveredTime.UnixMilli(), limit)
		return err
	})
	return versionCount, err
}
