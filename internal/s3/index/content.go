package index

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/client"
)

const (
	// contentColumns are the columns of a Content, in the order of scanContent.
	contentColumns = "size, etag, modification_time, photos, attributes"
	// newRowValues is a row of objects or parts, for the parameters from Content.listValues.
	newRowValues = "$1, $2, $3, $4, {clock} / 1000 * 1000, $5, $6"
)

// Content is one version of an object or of a part. No two contents share a photo.
type Content struct {
	Size int64
	// ETag has no quotes.
	ETag string
	// ModificationTime is set by the index. It has the precision of Last-Modified, so that listings agree with that.
	ModificationTime time.Time
	// Photos holds the bytes, in order. An empty content has none.
	Photos []Photo
	Attributes
}

// Photo is one stored range of a Content.
type Photo struct {
	ID   client.ID
	Size int64
}

// Attributes are stored as JSON, so their strings must be valid UTF-8.
type Attributes struct {
	// Headers holds Content-Type, the other stored headers and the user metadata, under their names in a response.
	Headers map[string]string `json:"headers,omitempty"`
	// ChecksumAlgorithm, Checksum and ChecksumType have the values of the x-amz-checksum headers, or are empty.
	ChecksumAlgorithm string `json:"algorithm,omitempty"`
	Checksum          string `json:"checksum,omitempty"`
	ChecksumType      string `json:"checksum_type,omitempty"`
	// UploadID, PartSizes and PartListDigest are set in the result of a multipart upload.
	UploadID       string  `json:"upload_id,omitempty"`
	PartSizes      []int64 `json:"part_sizes,omitempty"`
	PartListDigest string  `json:"part_list_digest,omitempty"`
	// SourceVersion is set in a part that was copied from the key of its own upload.
	SourceVersion string `json:"source_version,omitempty"`
	// ClockSeconds is the database's Unix time at the write, if that precedes ModificationTime.
	ClockSeconds int64 `json:"clock_seconds,omitempty"`
}

// GetVersion returns a digest of the row, or "" if c is nil.
func (c *Content) GetVersion() string {
	if c == nil {
		return ""
	}
	digest := sha256.Sum256(fmt.Appendln(nil, c.listValues(c.ModificationTime.Unix())...))
	return fmt.Sprintf("%x", digest[:16])
}

// setTimeAfter keeps the times of a key increasing while the clock is behind them. As in S3, only the writes of one
// second share a time, so the lead of a busy key does not grow.
func (c *Content) setTimeAfter(previous *Content, now time.Time) {
	seconds := previous.ModificationTime.Unix()
	if now.Unix() != cmp.Or(previous.ClockSeconds, seconds) {
		seconds = max(now.Unix(), seconds+1)
	}
	if c.ModificationTime = time.Unix(seconds, 0).UTC(); seconds != now.Unix() {
		c.ClockSeconds = now.Unix()
	}
}

func (a *Attributes) format() string {
	encoded, _ := json.Marshal(a) // Strings and integers always marshal.
	return string(encoded)
}

// formatPhotos returns "ID:SIZE" for each photo, separated by spaces.
func formatPhotos(photos []Photo) string {
	fields := make([]string, len(photos))
	for position, photo := range photos {
		fields[position] = photo.ID.String() + ":" + strconv.FormatInt(photo.Size, 10)
	}
	return strings.Join(fields, " ")
}

func parsePhotos(text string) (photos []Photo, totalSize int64, err error) {
	for field := range strings.FieldsSeq(text) {
		var photo Photo
		id, size, _ := strings.Cut(field, ":")
		if photo.ID, err = client.ParseID(id); err == nil {
			photo.Size, err = strconv.ParseInt(size, 10, 32)
		}
		if err != nil {
			return nil, 0, fmt.Errorf("column photos of the index is malformed: %w", err)
		}
		photos, totalSize = append(photos, photo), totalSize+photo.Size
	}
	return photos, totalSize, nil
}

// listValues appends the values of contentColumns, except for the time, to those of the primary key.
func (c *Content) listValues(primaryKey ...any) []any {
	return append(primaryKey, c.Size, c.ETag, formatPhotos(c.Photos), c.format())
}

// insertContent sets the ModificationTime of content. It returns sql.ErrNoRows if table has the primary key already.
func (s session) insertContent(table string, content *Content, primaryKey ...any) error {
	return s.queryRow(`INSERT INTO `+table+` VALUES (`+newRowValues+`) ON CONFLICT DO NOTHING RETURNING modification_time`,
		content.listValues(primaryKey...)...).Scan(unixTime{&content.ModificationTime})
}

// scanContent scans contentColumns, and then further columns into otherTargets.
func scanContent(row scanner, otherTargets ...any) (*Content, error) {
	var content Content
	var photos string
	var attributes []byte
	err := row.Scan(append([]any{&content.Size, &content.ETag, unixTime{&content.ModificationTime}, &photos, &attributes}, otherTargets...)...)
	if err != nil {
		return nil, err
	}
	var totalSize int64
	if content.Photos, totalSize, err = parsePhotos(photos); err != nil {
		return nil, err
	} else if totalSize != content.Size {
		return nil, fmt.Errorf("a row of the index has size %d, but photos of %d bytes", content.Size, totalSize)
	}
	return &content, json.Unmarshal(attributes, &content.Attributes)
}
