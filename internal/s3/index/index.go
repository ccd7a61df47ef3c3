// Package index maps the keys of buckets to photos, in PostgreSQL or SQLite.
//
// Each photo that a gateway may have stored is named by a row of exactly one of the tables attempts, parts, objects
// and garbage. It moves between them only in that order, and only within a transaction. Only rows of garbage
// cause deletes in the store.
package index

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"time"
)

const (
	schemaVersion = 1
	// The timeouts include the wait for a connection.
	queryTimeout       = 4 * time.Second
	transactionTimeout = 10 * time.Second
)

// schema is valid in both databases. Keys and upload IDs are bytes, which may include NUL and sort in S3's order under any
// collation. Times are Unix milliseconds.
var schema = []string{
	`CREATE TABLE settings (schema_version BIGINT PRIMARY KEY, cluster_id TEXT NOT NULL)`,
	fmt.Sprintf(`INSERT INTO settings VALUES (%d, '')`, schemaVersion),
	`CREATE TABLE buckets (name TEXT PRIMARY KEY, creation_time BIGINT NOT NULL, cors TEXT NOT NULL)`,
	`CREATE TABLE objects (bucket TEXT, key BYTEA, size BIGINT NOT NULL, etag TEXT NOT NULL, modification_time BIGINT NOT NULL,
		photos TEXT NOT NULL, attributes TEXT NOT NULL, PRIMARY KEY (bucket, key)) {clustered}`,
	`CREATE TABLE uploads (bucket TEXT, key BYTEA, id BYTEA, creation_time BIGINT NOT NULL, activity_time BIGINT NOT NULL,
		attributes TEXT NOT NULL, PRIMARY KEY (bucket, key, id))`,
	`CREATE TABLE parts (upload_id BYTEA, number BIGINT, size BIGINT NOT NULL, etag TEXT NOT NULL, modification_time BIGINT NOT NULL,
		photos TEXT NOT NULL, attributes TEXT NOT NULL, PRIMARY KEY (upload_id, number))`,
	`CREATE TABLE attempts (write_id TEXT, attempt TEXT, creation_time BIGINT NOT NULL, PRIMARY KEY (write_id, attempt)) {clustered}`,
	`CREATE TABLE garbage (id TEXT PRIMARY KEY, photos TEXT NOT NULL, due_time BIGINT NOT NULL)`,
	`CREATE INDEX garbage_by_due_time ON garbage (due_time)`,
}

// Index is safe for concurrent use, also by several processes. An error that is not an s3error.Error leaves it
// unknown whether a change took effect.
type Index struct {
	reader, writer *sql.DB
	// dialect replaces the placeholders in braces.
	dialect   *strings.Replacer
	isolation sql.IsolationLevel
	// committer runs every write on SQLite, and is nil on PostgreSQL.
	committer *groupCommitter
	// clusterID is the cluster to which this process sends photos.
	clusterID string
}

// Open connects to the database of indexURL, and creates the tables if it has none.
func Open(ctx context.Context, indexURL string) (index *Index, err error) {
	switch scheme, remainder, _ := strings.Cut(indexURL, "://"); scheme {
	case "sqlite":
		index, err = openSQLite(remainder)
	case "postgres", "postgresql":
		index, err = openPostgres(indexURL)
	default:
		err = errors.New("the URL starts with neither sqlite:/// nor postgres://")
	}
	if err != nil {
		return nil, fmt.Errorf("open the index: %w", err)
	}
	if err := index.loadSettings(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("open the index: %w", err), index.Close())
	}
	return index, nil
}

func (x *Index) loadSettings(ctx context.Context) error {
	var version int
	readSettings := func() error {
		return x.read(ctx, func(s session) error {
			return s.queryRow(`SELECT schema_version, cluster_id FROM settings`).Scan(&version, &x.clusterID)
		})
	}
	if readSettings() != nil {
		// The transaction fails if any table exists, as when another gateway has just created them.
		creationErr := x.write(ctx, func(s session) (err error) {
			for _, statement := range schema {
				if _, err = s.execute(statement); err != nil {
					break
				}
			}
			return err
		})
		if err := readSettings(); err != nil {
			return errors.Join(err, creationErr)
		}
	}
	if version != schemaVersion {
		return fmt.Errorf("its schema has version %d, expected %d", version, schemaVersion)
	}
	return nil
}

// Close closes the connections.
func (x *Index) Close() error {
	if x.committer != nil {
		x.committer.stop()
	}
	return errors.Join(x.reader.Close(), x.writer.Close())
}

// GetClusterID returns the cluster that has the photos of the index, or "" before the first BindCluster.
func (x *Index) GetClusterID() string { return x.clusterID }

// BindCluster binds a new index to clusterID, and fails if the index has another cluster. It precedes concurrent use.
func (x *Index) BindCluster(ctx context.Context, clusterID string) error {
	x.clusterID = clusterID
	return x.write(ctx, func(s session) error {
		if _, err := s.execute(`UPDATE settings SET cluster_id = $1 WHERE cluster_id = ''`, clusterID); err != nil {
			return err
		}
		return s.checkCluster()
	})
}

// CheckCluster fails if the database is unreachable, or no longer belongs to the cluster of this process.
func (x *Index) CheckCluster(ctx context.Context) error { return x.read(ctx, session.checkCluster) }

// ConfirmRestore binds the index to clusterID, and forgets the writes and the multipart uploads in progress without
// deleting their photos, because they may have been completed after the backup.
func (x *Index) ConfirmRestore(ctx context.Context, clusterID string) error {
	return x.write(ctx, func(s session) error {
		for _, table := range []string{"uploads", "parts", "attempts"} {
			if _, err := s.execute(`DELETE FROM ` + table); err != nil {
				return err
			}
		}
		_, err := s.execute(`UPDATE settings SET cluster_id = $1`, clusterID)
		return err
	})
}

func (s session) checkCluster() error {
	var clusterID string
	err := s.queryRow(`SELECT cluster_id FROM settings`).Scan(&clusterID)
	if err == nil && clusterID != s.index.clusterID {
		return fmt.Errorf("the index belongs to cluster %s, not to %s; after a restore into a new cluster, run 'bellstore-s3 confirm-restore'",
			clusterID, s.index.clusterID)
	}
	return err
}
