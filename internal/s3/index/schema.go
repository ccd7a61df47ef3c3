package index

import (
	"context"
	"errors"
	"fmt"
)

// schemaVersion changes only with a step that earlier gateways cannot ignore.
const schemaVersion = 1

// schemaStep is one transaction, which has run if its table exists.
type schemaStep struct {
	table      string
	statements []string
}

// The statements are valid in both databases. Keys and upload IDs are bytes, which may include NUL and sort in S3's order under any
// collation. Times are Unix milliseconds on the database's clock.
var (
	baseSchema = schemaStep{"settings", []string{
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
	}}
	// addedSchema has the tables that an index of the first release lacks.
	addedSchema = schemaStep{"index_identity", []string{
		`CREATE TABLE index_identity (id TEXT PRIMARY KEY)`,
		`CREATE TABLE replaced (id TEXT PRIMARY KEY, photos TEXT NOT NULL, bucket TEXT NOT NULL, key BYTEA NOT NULL, observation_time BIGINT)`,
		`CREATE INDEX replaced_by_key ON replaced (bucket, key)`,
		`CREATE INDEX replaced_by_observation_time ON replaced (observation_time)`,
	}}
)

func (x *Index) hasSchema(ctx context.Context, step schemaStep) (hasTable bool, err error) {
	err = x.read(ctx, func(s session) error { return s.queryRow(`SELECT {table exists}`, step.table).Scan(&hasTable) })
	return hasTable, err
}

func (x *Index) applySchema(ctx context.Context, step schemaStep) error {
	if x.file != nil {
		if err := x.initializeStamp(ctx); err != nil {
			return fmt.Errorf("stamp the index: %w", err)
		}
	}
	if hasTable, err := x.hasSchema(ctx, step); hasTable || err != nil {
		return err
	}
	// The transaction fails if any table exists, as when another gateway has just created them.
	creationErr := x.write(ctx, func(s session) (err error) {
		for _, statement := range step.statements {
			if _, err = s.execute(statement); err != nil {
				break
			}
		}
		return err
	})
	if hasTable, err := x.hasSchema(ctx, step); !hasTable {
		return fmt.Errorf("create the table %s of the index: %w", step.table, errors.Join(creationErr, err))
	}
	return nil
}
