package index

import (
	"context"
	"crypto/rand"
	"fmt"
)

const selectIdentity = `SELECT cluster_id, coalesce((SELECT id FROM index_identity), '') FROM settings`

// identity tells an index from any other one. A backup or a standby of it has the same identity.
type identity struct {
	clusterID string
	// indexID is random, and empty in an index that the first release has bound.
	indexID string
}

func (expected identity) checkEqual(stored identity) error {
	if stored.clusterID != expected.clusterID && stored.clusterID != "" {
		return fmt.Errorf("the index belongs to cluster %s, not to %s; after a restore into a new cluster, run 'bellstore-s3 confirm-restore'",
			stored.clusterID, expected.clusterID)
	} else if stored != expected {
		return fmt.Errorf("the database has the index %q of cluster %q, expected index %q of cluster %q: mount or restore that one",
			stored.indexID, stored.clusterID, expected.indexID, expected.clusterID)
	}
	return nil
}

func scanIdentity(row scanner) (stored identity, err error) {
	err = row.Scan(&stored.clusterID, &stored.indexID)
	return stored, err
}

func (s session) checkIdentity() error {
	stored, err := scanIdentity(s.queryRow(selectIdentity))
	if err != nil {
		return err
	}
	return s.index.checkEqual(stored)
}

// readIdentity also accepts a database that lacks a step of the schema.
func (x *Index) readIdentity(ctx context.Context) (stored identity, err error) {
	if hasSettings, err := x.hasSchema(ctx, baseSchema); !hasSettings {
		return stored, err
	}
	err = x.read(ctx, func(s session) error {
		var version int
		err := s.queryRow(`SELECT schema_version, cluster_id FROM settings`).Scan(&version, &stored.clusterID)
		if err == nil && version != schemaVersion {
			return fmt.Errorf("its schema has version %d, expected %d", version, schemaVersion)
		}
		return err
	})
	if err != nil {
		return stored, err
	}
	if hasIndexID, err := x.hasSchema(ctx, addedSchema); !hasIndexID {
		return stored, err
	}
	err = x.read(ctx, func(s session) (err error) {
		stored, err = scanIdentity(s.queryRow(selectIdentity))
		return err
	})
	return stored, err
}

// GetClusterID returns the cluster that has the photos of the index, or "" before the first BindCluster.
func (x *Index) GetClusterID() string { return x.clusterID }

// GetID returns what tells the index from the others of its cluster. It may be empty.
func (x *Index) GetID() string { return x.indexID }

// BindCluster creates a new index for clusterID, or fails if the index has another cluster. It precedes concurrent use.
func (x *Index) BindCluster(ctx context.Context, clusterID string) (err error) {
	if x.clusterID == "" {
		if err := x.createIndex(ctx, clusterID); err != nil {
			return err
		}
	}
	if err := (identity{clusterID, x.indexID}).checkEqual(x.identity); err != nil {
		return err
	}
	if err := x.applySchema(ctx, addedSchema); err != nil {
		return err
	}
	// On SQLite, this transaction also fails if the file is read-only.
	if err := x.write(ctx, session.checkIdentity); err != nil {
		return err
	}
	return x.startVerification(ctx)
}

// createIndex adopts the identity that a concurrent call has stored first.
func (x *Index) createIndex(ctx context.Context, clusterID string) error {
	if x.file != nil {
		if err := x.file.create(); err != nil {
			return fmt.Errorf("create the index: %w", err)
		}
	}
	for _, step := range []schemaStep{baseSchema, addedSchema} {
		if err := x.applySchema(ctx, step); err != nil {
			return err
		}
	}
	return x.write(ctx, func(s session) error {
		rowCount, err := s.execute(`UPDATE settings SET cluster_id = $1 WHERE cluster_id = ''`, clusterID)
		if rowCount > 0 {
			_, err = s.execute(`INSERT INTO index_identity VALUES ($1)`, rand.Text())
		}
		if err == nil {
			x.identity, err = scanIdentity(s.queryRow(selectIdentity))
		}
		return err
	})
}

// ConfirmRestore binds the index to clusterID, and forgets the writes and the multipart uploads in progress without
// deleting their photos, because they may have been completed after the backup. It precedes concurrent use.
func (x *Index) ConfirmRestore(ctx context.Context, clusterID string) error {
	if err := x.applySchema(ctx, addedSchema); err != nil {
		return err
	}
	err := x.write(ctx, func(s session) error {
		for _, table := range []string{"uploads", "parts", "attempts"} {
			if _, err := s.execute(`DELETE FROM ` + table); err != nil {
				return err
			}
		}
		_, err := s.execute(`UPDATE settings SET cluster_id = $1`, clusterID)
		return err
	})
	if err != nil {
		return err
	}
	x.clusterID = clusterID
	return x.startVerification(ctx)
}
