package index

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/client"
)

// contentColumns are the columns of a Content, in the order of scanContent and Content.listValues.
const contentColumns = "size, etag, modification_time, photos, attributes"

// Content is one version of an object or of a part. No two contents share a photo.
type Content struct {
	Size int64
	// ETag has no quotes.
	ETag             string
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
	// UploadID and PartSizes are set in the result of a multipart upload.
	UploadID  string  `json:"upload_id,omitempty"`
	PartSizes []int64 `json:"part_sizes,omitempty"`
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

// listValues appends the values of contentColumns to those of the primary key.
func (c *Content) listValues(primaryKey ...any) []any {
	return append(primaryKey, c.Size, c.ETag, c.ModificationTime.UnixMilli(), formatPhotos(c.Photos), c.format())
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
