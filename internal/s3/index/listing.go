package index

import (
	"cmp"
	"context"
	"strings"
	"time"
)

// afterAllKeys, appended to a prefix, sorts after every key with that prefix, because UTF-8 never has this byte.
const afterAllKeys = "\xff"

// ListQuery selects a page of a listing.
type ListQuery struct {
	Bucket, Prefix, Delimiter string
	// AfterKey is an exclusive lower bound of the keys and common prefixes. If AfterUploadID is set, the page
	// also has the later multipart uploads of that key.
	AfterKey, AfterUploadID string
	MaxEntryCount           int
}

// Entry is an object, a multipart upload or a common prefix.
type Entry struct {
	Key            string
	IsCommonPrefix bool
	Size           int64
	ETag           string
	UploadID       string
	Time           time.Time
}

// Page is a part of a listing, in byte order.
type Page struct {
	Entries     []Entry
	IsTruncated bool
}

// position is an exclusive lower bound of the next rows. Without uploadID, it follows all rows of key.
type position struct{ key, uploadID string }

// selectAcrossPrefixes is for PostgreSQL. It returns only the first key of each common prefix, so that seeking past one
// takes no round trip. $5 is the delimiter, and $6 the length of the listing's prefix.
const selectAcrossPrefixes = `WITH RECURSIVE page AS (
		(SELECT key, size, etag, modification_time, 1 AS number FROM objects WHERE bucket = $1 AND key >= $2 AND key < $3 ORDER BY key LIMIT 1)
		UNION ALL SELECT next.*, number + 1 FROM page, position($5::bytea IN substr(page.key, $6::int + 1)) AS start, LATERAL (
			SELECT key, size, etag, modification_time FROM objects WHERE bucket = $1 AND key < $3
			AND key > CASE start WHEN 0 THEN page.key ELSE substr(page.key, 1, $6 + start - 1 + length($5)) || '\xff'::bytea END
			ORDER BY key LIMIT 1) AS next WHERE number < $4)
	SELECT key, size, etag, modification_time FROM page ORDER BY number`

// ListObjects includes each selected key that exists throughout the call.
func (x *Index) ListObjects(ctx context.Context, query ListQuery) (Page, error) {
	fetchCount := 0
	return x.listPage(ctx, query, func(start position, limit int) ([]Entry, error) {
		statement := `SELECT key, size, etag, modification_time FROM objects WHERE bucket = $1 AND key >= $2 AND key < $3 ORDER BY key LIMIT $4`
		arguments := []any{query.Bucket, []byte(max(start.key+"\x00", query.Prefix)), []byte(query.Prefix + afterAllKeys), limit}
		// A page needs a second fetch only if keys share a common prefix.
		if fetchCount++; fetchCount > 1 && x.file == nil {
			statement, arguments = selectAcrossPrefixes, append(arguments, []byte(query.Delimiter), len(query.Prefix))
		}
		return readRows(ctx, x, func(row scanner) (entry Entry, err error) {
			err = row.Scan(&entry.Key, &entry.Size, &entry.ETag, unixTime{&entry.Time})
			return entry, err
		}, statement, arguments...)
	})
}

// ListUploads is ListObjects for the multipart uploads in progress.
func (x *Index) ListUploads(ctx context.Context, query ListQuery) (Page, error) {
	return x.listPage(ctx, query, func(start position, limit int) ([]Entry, error) {
		if start.uploadID == "" || start.key < query.Prefix {
			start = position{key: max(start.key+"\x00", query.Prefix)}
		}
		return readRows(ctx, x, func(row scanner) (entry Entry, err error) {
			err = row.Scan(&entry.Key, &entry.UploadID, unixTime{&entry.Time})
			return entry, err
		}, `SELECT key, id, creation_time FROM uploads WHERE bucket = $1 AND key >= $2 AND (key > $2 OR id > $3) AND key < $4 ORDER BY key, id LIMIT $5`,
			query.Bucket, []byte(start.key), []byte(start.uploadID), []byte(query.Prefix+afterAllKeys), limit)
	})
}

// listPage seeks past each common prefix, so the rows that it reads are proportional to the size of the page.
func (x *Index) listPage(ctx context.Context, query ListQuery, fetchRows func(start position, limit int) ([]Entry, error)) (Page, error) {
	var entries []Entry
	start := position{query.AfterKey, query.AfterUploadID}
	if commonPrefix := query.findCommonPrefix(start.key); commonPrefix != "" {
		start = position{key: commonPrefix + afterAllKeys}
	}
	for limit := query.MaxEntryCount + 1; len(entries) <= query.MaxEntryCount; {
		rows, err := fetchRows(start, limit)
		if err != nil || ctx.Err() != nil {
			return Page{}, cmp.Or(err, ctx.Err())
		}
		previousCount := len(entries)
		for _, row := range rows {
			if commonPrefix := query.findCommonPrefix(row.Key); commonPrefix == "" {
				entries, start = append(entries, row), position{row.Key, row.UploadID}
			} else if row.Key > start.key {
				entries, start = append(entries, Entry{Key: commonPrefix, IsCommonPrefix: true}), position{key: commonPrefix + afterAllKeys}
			}
		}
		if len(rows) < limit {
			break
		}
		limit = min(2*(len(entries)-previousCount), query.MaxEntryCount+1-len(entries))
	}
	if len(entries) == 0 {
		return Page{}, x.explainAbsence(ctx, query.Bucket, nil)
	}
	// As in S3, an empty page is never truncated, because no marker could continue it.
	return Page{entries[:min(len(entries), query.MaxEntryCount)], len(entries) > query.MaxEntryCount && query.MaxEntryCount > 0}, nil
}

// findCommonPrefix returns the common prefix that replaces key in a listing, or "".
func (q *ListQuery) findCommonPrefix(key string) string {
	remainder, hasPrefix := strings.CutPrefix(key, q.Prefix)
	if offset := strings.Index(remainder, q.Delimiter); hasPrefix && q.Delimiter != "" && offset >= 0 {
		return key[:len(q.Prefix)+offset+len(q.Delimiter)]
	}
	return ""
}
