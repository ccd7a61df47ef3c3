package index

import (
	"context"
	"errors"
	"time"
)

// A standby with archive_mode = on never archives the segments that it has received, even after its promotion.
var errArchiveGap = errors.New("PostgreSQL was promoted or recovered and has archive_mode = on, so its archive may lack segments of the previous primary: " +
	"take a base backup, and then set archive_mode = always on the primary and its standbys")

// ArchiveTracker follows PostgreSQL's continuous archive, which receives the log in whole segments. PostgreSQL reports
// only when a segment was archived, and not when it ended. The zero value is ready, for one goroutine.
type ArchiveTracker struct {
	// pendingSegment, unless it is empty, was still the current segment at pendingTime, and is not archived yet.
	pendingSegment            string
	pendingTime, archivedTime time.Time
}

// FetchArchivedTime returns a time on the database's clock before which the archive has every commit, or the zero time, and
// the present. Without an archive they are equal. The first advances only if it is called before and after the end of a segment.
// It fails if the archive may have a gap, at which a recovery would end.
func (t *ArchiveTracker) FetchArchivedTime(ctx context.Context, x *Index) (archivedTime, now time.Time, err error) {
	const firstTimeline = "00000001"
	var timeline, currentSegment, archivedSegment string
	archiveMode := "off"
	err = x.read(ctx, func(s session) error {
		if x.file != nil {
			return s.queryRow(`SELECT {now}`).Scan(unixTime{&now})
		}
		// The name of a segment has 8 digits of its timeline, and 16 of its number. Other archived files have a suffix.
		return s.queryRow(`SELECT {now}, current_setting('archive_mode'), left(current_name, 8), right(current_name, 16),
			coalesce(substring(last_archived_wal FROM '^[0-9A-F]{8}([0-9A-F]{16})$'), '') FROM pg_stat_archiver, pg_walfile_name(pg_current_wal_insert_lsn()) AS current_name`).
			Scan(unixTime{&now}, &archiveMode, &timeline, &currentSegment, &archivedSegment)
	})
	if err != nil || archiveMode == "off" {
		return now, now, err
	}
	if archiveMode != "always" && timeline != firstTimeline {
		return time.Time{}, now, errArchiveGap
	}
	if t.pendingSegment != "" && t.pendingSegment <= archivedSegment {
		t.pendingSegment, t.archivedTime = "", t.pendingTime
	}
	if t.pendingSegment == "" || t.pendingSegment >= currentSegment {
		t.pendingSegment, t.pendingTime = currentSegment, now
	}
	return t.archivedTime, now, nil
}
