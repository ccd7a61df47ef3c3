package index

import (
	"context"
	"time"
)

// ArchiveTracker follows PostgreSQL's continuous archive, which receives the log in whole segments. PostgreSQL reports
// only when a segment was archived, and not when it ended. The zero value is ready, for one goroutine.
type ArchiveTracker struct {
	// pendingSegment, unless it is empty, was still the current segment at pendingTime, and is not archived yet.
	pendingSegment            string
	pendingTime, archivedTime time.Time
}

// FetchArchivedTime returns a time on the database's clock before which the archive has every commit, or the zero time, and
// the present. Without an archive they are equal. The first advances only if it is called before and after the end of a segment.
func (t *ArchiveTracker) FetchArchivedTime(ctx context.Context, x *Index) (archivedTime, now time.Time, err error) {
	var currentSegment, archivedSegment string
	hasArchive := false
	err = x.read(ctx, func(s session) error {
		if x.file != nil {
			return s.queryRow(`SELECT {now}`).Scan(unixTime{&now})
		}
		// The name of a segment has 8 digits of its timeline, and 16 of its number. Other archived files have a suffix.
		return s.queryRow(`SELECT {now}, current_setting('archive_mode') <> 'off', right(pg_walfile_name(pg_current_wal_insert_lsn()), 16),
			coalesce(substring(last_archived_wal FROM '^[0-9A-F]{8}([0-9A-F]{16})$'), '') FROM pg_stat_archiver`).
			Scan(unixTime{&now}, &hasArchive, &currentSegment, &archivedSegment)
	})
	if err != nil || !hasArchive {
		return now, now, err
	}
	if t.pendingSegment != "" && t.pendingSegment <= archivedSegment {
		t.pendingSegment, t.archivedTime = "", t.pendingTime
	}
	if t.pendingSegment == "" || t.pendingSegment >= currentSegment {
		t.pendingSegment, t.pendingTime = currentSegment, now
	}
	return t.archivedTime, now, nil
}
