package index

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

// ErrSourceChanged refuses the commit of a copy whose source has been replaced or deleted since it was read.
var ErrSourceChanged = errors.New("the source of the copy has changed")

// Name identifies an object.
type Name struct{ Bucket, Key string }

// Source is the object that a copy has read, with the result of its Content.GetVersion.
type Source struct {
	Name
	Version string
}

// Precondition returns an error unless a write may replace current, which is nil if the key does not exist.
type Precondition func(current *Content) error

// GetObject returns the last committed content of name.
func (x *Index) GetObject(ctx context.Context, name Name) (content *Content, err error) {
	err = x.read(ctx, func(s session) error {
		content, _, err = s.findObject(name, "")
		return err
	})
	if err == nil && content == nil {
		return nil, x.explainAbsence(ctx, name.Bucket, s3error.NoSuchKey)
	}
	return content, err
}

// findObject returns nil if name does not exist, and otherwise also the time on the database's clock.
func (s session) findObject(name Name, lockClause string) (content *Content, now time.Time, err error) {
	var stored Name
	content, err = scanContent(s.queryRow(`SELECT `+contentColumns+`, bucket, key, {clock} FROM objects WHERE bucket = $1 AND key = $2 `+lockClause,
		name.Bucket, []byte(name.Key)), &stored.Bucket, &stored.Key, unixTime{&now})
	if err == nil && stored != name {
		return nil, now, fmt.Errorf("the index is damaged: the lookup of key %q in bucket %s returned the row of another key", name.Key, name.Bucket)
	}
	return content, now, replaceNoRows(err, nil)
}

// PutObject makes content, whose photos write has stored, the object of name. It sets the ModificationTime of a copy.
func (x *Index) PutObject(ctx context.Context, name Name, content *Content, write Write, check Precondition) error {
	return x.write(ctx, func(s session) error {
		if isPostgres := x.file == nil; isPostgres && write.Source == nil && len(write.Attempts) == 1 && check(nil) == nil {
			if isAttemptCommitted, wasInserted, err := s.insertNewObject(name, content, write); wasInserted || err != nil {
				return err
			} else if isAttemptCommitted {
				return s.replaceObject(name, content, check)
			}
		}
		if err := s.lockBucket(name.Bucket); err != nil {
			return err
		}
		if err := s.commitAttempts(write); err != nil {
			return err
		}
		source := write.Source
		switch {
		case source != nil && source.Name == name:
			return s.replaceObject(name, content, func(current *Content) error {
				if current.GetVersion() != source.Version {
					return ErrSourceChanged
				}
				return check(current)
			})
		// All transactions lock their keys in one order, and so cannot deadlock.
		case source != nil && (source.Bucket < name.Bucket || source.Bucket == name.Bucket && source.Key < name.Key):
			if err := s.lockSource(source); err != nil {
				return err
			}
			return s.replaceObject(name, content, check)
		}
		if err := s.replaceObject(name, content, check); err != nil {
			return err
		}
		return s.lockSource(source)
	})
}

// lockSource keeps source, if it is not nil, unchanged until the transaction ends.
func (s session) lockSource(source *Source) error {
	if source == nil {
		return nil
	}
	current, _, err := s.findObject(source.Name, `{read lock}`)
	if err == nil && current.GetVersion() != source.Version {
		return ErrSourceChanged
	}
	return err
}

// insertNewObject runs lockBucket and commitAttempts for a put of one photo, and inserts its row unless the key exists,
// in one round trip to PostgreSQL instead of four. It changes nothing if either of the two would fail.
func (s session) insertNewObject(name Name, content *Content, write Write) (isAttemptCommitted, wasInserted bool, err error) {
	err = s.queryRow(`WITH committed AS (
			DELETE FROM attempts WHERE write_id = $7 AND attempt = $8 AND EXISTS (SELECT 1 FROM buckets WHERE name = $1 {share}) RETURNING 1
		), inserted AS (INSERT INTO objects SELECT `+newRowValues+` FROM committed ON CONFLICT DO NOTHING RETURNING 1)
		SELECT EXISTS (SELECT 1 FROM committed), EXISTS (SELECT 1 FROM inserted)`,
		append(content.listValues(name.Bucket, []byte(name.Key)), write.ID, string(write.Attempts[0]))...).Scan(&isAttemptCommitted, &wasInserted)
	return isAttemptCommitted, wasInserted, err
}

func (s session) replaceObject(name Name, content *Content, check Precondition) error {
	// A missing row cannot be locked, so an insert may lose to another one. The timeout of s bounds the repetitions.
	for {
		current, now, err := s.findObject(name, `{lock}`)
		if err != nil {
			return err
		}
		if err := check(current); err != nil {
			return err
		}
		if current != nil {
			if err := s.retainPhotos(name, current.Photos); err != nil {
				return err
			}
			content.setTimeAfter(current, now)
			_, err = s.execute(`UPDATE objects SET (`+contentColumns+`) = ($3, $4, $7, $5, $6) WHERE bucket = $1 AND key = $2`,
				append(content.listValues(name.Bucket, []byte(name.Key)), content.ModificationTime.UnixMilli())...)
			return err
		}
		if err := s.insertContent("objects", content, name.Bucket, []byte(name.Key)); !errors.Is(err, sql.ErrNoRows) {
			return err
		}
	}
}

// DeleteObjects deletes those of keys that exist, and queues all their photos, including those of retained versions.
func (x *Index) DeleteObjects(ctx context.Context, bucket string, keys ...string) error {
	return x.write(ctx, func(s session) error {
		if err := s.lockBucket(bucket); err != nil {
			return err
		}
		existingKeys, err := queryRows(s, scanString, `SELECT key FROM objects WHERE bucket = $2 AND key {in bytes} ORDER BY key {lock}`, encodeBytes(keys), bucket)
		if err != nil || len(existingKeys) == 0 {
			return err
		}
		for _, table := range []string{"objects", "replaced"} {
			if _, err := s.discardRows(`DELETE FROM `+table+` WHERE bucket = $2 AND key {in bytes}`, encodeBytes(existingKeys), bucket); err != nil {
				return err
			}
		}
		return nil
	})
}
