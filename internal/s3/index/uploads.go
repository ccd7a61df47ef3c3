package index

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const (
	uploadCondition = `bucket = $1 AND key = $2 AND id = $3`
	// expiryBatchSize bounds the uploads or writes that one transaction expires. Each can have thousands of rows.
	expiryBatchSize = 8
)

// Upload identifies a multipart upload.
type Upload struct {
	Name
	ID string
}

func (u Upload) listValues() []any { return []any{u.Bucket, []byte(u.Key), []byte(u.ID)} }

// Part is a stored part of a multipart upload.
type Part struct {
	Number int
	*Content
}

func scanPart(row scanner) (part Part, err error) {
	part.Content, err = scanContent(row, &part.Number)
	return part, err
}

func scanUploadAttributes(row scanner) (attributes Attributes, err error) {
	var encoded []byte
	if err := row.Scan(&encoded); err != nil {
		return attributes, replaceNoRows(err, s3error.NoSuchUpload)
	}
	err = json.Unmarshal(encoded, &attributes)
	return attributes, err
}

// CreateUpload starts a multipart upload of an object with the given attributes.
func (x *Index) CreateUpload(ctx context.Context, name Name, attributes Attributes) (Upload, error) {
	upload := Upload{Name: name}
	err := x.write(ctx, func(s session) (err error) {
		if err := s.lockBucket(name.Bucket); err != nil {
			return err
		}
		if upload.ID, err = s.generateUploadID(name); err != nil {
			return err
		}
		_, err = s.execute(`INSERT INTO uploads VALUES ($1, $2, $3, {now}, {now}, $4)`, append(upload.listValues(), attributes.format())...)
		return err
	})
	return upload, err
}

// generateUploadID returns an ID that sorts after those of name, because its uploads are listed in the order of their creation.
func (s session) generateUploadID(name Name) (string, error) {
	var lastID []byte
	var now time.Time
	err := s.queryRow(`SELECT (SELECT id FROM uploads WHERE bucket = $1 AND key = $2 ORDER BY id DESC LIMIT 1), {now}`, name.Bucket, []byte(name.Key)).Scan(&lastID, unixTime{&now})
	lastNumber, _ := strconv.ParseInt(string(lastID[:min(len(lastID), 16)]), 16, 64) // It is 0 without an upload.
	var suffix [16]byte
	_, _ = rand.Read(suffix[:]) // crypto/rand.Read never returns an error.
	return fmt.Sprintf("%016x%x", max(now.UnixNano(), lastNumber+1), suffix), err
}

// GetUpload returns the attributes that CreateUpload received.
func (x *Index) GetUpload(ctx context.Context, upload Upload) (attributes Attributes, err error) {
	err = x.read(ctx, func(s session) error {
		attributes, err = scanUploadAttributes(s.queryRow(`SELECT attributes FROM uploads WHERE `+uploadCondition, upload.listValues()...))
		return err
	})
	if errors.Is(err, s3error.NoSuchUpload) {
		err = x.explainAbsence(ctx, upload.Bucket, err)
	}
	return attributes, err
}

// PutPart adds or replaces a part, whose photos write has stored.
func (x *Index) PutPart(ctx context.Context, upload Upload, part Part, write Write) error {
	return x.write(ctx, func(s session) error {
		// The lock of this row orders all changes of the upload's parts.
		if _, err := scanUploadAttributes(s.queryRow(`UPDATE uploads SET activity_time = {now} WHERE `+uploadCondition+` RETURNING attributes`, upload.listValues()...)); err != nil {
			return err
		}
		if err := s.commitAttempts(write); err != nil {
			return err
		}
		if err := s.lockSource(write.Source); err != nil {
			return err
		}
		if _, err := s.discardRows(`DELETE FROM parts WHERE upload_id = $1 AND number = $2`, []byte(upload.ID), part.Number); err != nil {
			return err
		}
		return s.insertContent("parts", part.Content, []byte(upload.ID), part.Number)
	})
}

// ListParts returns up to limit parts whose numbers exceed afterNumber, and the result of GetUpload.
func (x *Index) ListParts(ctx context.Context, upload Upload, afterNumber, limit int) ([]Part, Attributes, error) {
	parts, err := readRows(ctx, x, scanPart, `SELECT `+contentColumns+`, number FROM parts WHERE upload_id = $1 AND number > $2 ORDER BY number LIMIT $3`,
		[]byte(upload.ID), afterNumber, limit)
	if err != nil {
		return nil, Attributes{}, err
	}
	// An upload that still exists has lost no part to a concurrent completion.
	attributes, err := x.GetUpload(ctx, upload)
	return parts, attributes, err
}

// Assembler builds the object of a multipart upload. It removes the parts that it uses from parts.
type Assembler func(attributes Attributes, parts map[int]*Content) (*Content, error)

// CompleteUpload replaces the upload with the result of assemble. While that object exists, a repeated call returns it
// without calling assemble or check, so the caller must compare it with the request.
func (x *Index) CompleteUpload(ctx context.Context, upload Upload, assemble Assembler, check Precondition) (content *Content, err error) {
	err = x.write(ctx, func(s session) error {
		if err := s.lockBucket(upload.Bucket); err != nil {
			return err
		}
		attributes, err := scanUploadAttributes(s.queryRow(`DELETE FROM uploads WHERE `+uploadCondition+` RETURNING attributes`, upload.listValues()...))
		if errors.Is(err, s3error.NoSuchUpload) {
			content, _, err = s.findObject(upload.Name, "")
			if err == nil && (content == nil || content.UploadID != upload.ID || content.PartListDigest == "") {
				return s3error.NoSuchUpload
			}
			return err
		} else if err != nil {
			return err
		}
		if content, err = s.assembleParts(upload, attributes, assemble); err != nil {
			return err
		}
		return s.replaceObject(upload.Name, content, check)
	})
	return content, err
}

func (s session) assembleParts(upload Upload, attributes Attributes, assemble Assembler) (*Content, error) {
	rows, err := queryRows(s, scanPart, `DELETE FROM parts WHERE upload_id = $1 RETURNING `+contentColumns+`, number`, []byte(upload.ID))
	if err != nil {
		return nil, err
	}
	parts := make(map[int]*Content, len(rows))
	for _, part := range rows {
		parts[part.Number] = part.Content
	}
	content, err := assemble(attributes, parts)
	if err != nil {
		return nil, err
	}
	content.UploadID = upload.ID
	var unusedParts []Garbage
	for _, part := range parts {
		unusedParts = appendGarbage(unusedParts, part.Photos)
	}
	return content, s.queueGarbage(unusedParts)
}

// AbortUpload deletes the upload and its parts.
func (x *Index) AbortUpload(ctx context.Context, upload Upload) error {
	return x.write(ctx, func(s session) error {
		if err := s.lockBucket(upload.Bucket); err != nil {
			return err
		}
		uploadCount, err := s.abortUploads(uploadCondition, upload.listValues()...)
		if err == nil && uploadCount == 0 {
			return s3error.NoSuchUpload
		}
		return err
	})
}

// ExpireUploads aborts a batch of the uploads that have received no part for maxIdleTime.
func (x *Index) ExpireUploads(ctx context.Context, maxIdleTime time.Duration) (uploadCount int, err error) {
	err = x.write(ctx, func(s session) error {
		uploadCount, err = s.abortUploads(`id IN (SELECT id FROM uploads WHERE activity_time <= {now} - $1 LIMIT $2 {skip locked})`,
			maxIdleTime.Milliseconds(), expiryBatchSize)
		return err
	})
	return uploadCount, err
}

func (s session) abortUploads(condition string, arguments ...any) (uploadCount int, err error) {
	ids, err := queryRows(s, scanString, `DELETE FROM uploads WHERE `+condition+` RETURNING id`, arguments...)
	if len(ids) > 0 && err == nil {
		_, err = s.discardRows(`DELETE FROM parts WHERE upload_id {in bytes}`, encodeBytes(ids))
	}
	return len(ids), err
}
