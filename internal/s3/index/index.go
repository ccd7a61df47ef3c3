// Package index maps the keys of buckets to photos, in PostgreSQL or SQLite.
//
// Each photo that a gateway may have stored is named by a row of exactly one of the tables attempts, parts, objects,
// replaced and garbage. It moves between them only in that order, and only within a transaction. Only rows of garbage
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
	// The timeouts include the wait for a connection.
	queryTimeout       = 4 * time.Second
	transactionTimeout = 10 * time.Second
)

// Index is safe for concurrent use, also by several processes. An error that is not an s3error.Error leaves it
// unknown whether a change took effect.
type Index struct {
	// prober has one connection, for Verify.
	reader, writer, prober *sql.DB
	// dialect replaces the placeholders in braces.
	dialect   *strings.Replacer
	isolation sql.IsolationLevel
	// committer runs every write on SQLite. It and file are nil on PostgreSQL.
	committer *groupCommitter
	file      *sqliteFile
	// identity is zero for a new index. Its cluster is the one to which this process sends photos.
	identity
	verification
}

// Open connects to the database of indexURL, and creates nothing. BindCluster or ConfirmRestore must precede any change.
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
	if index.file != nil {
		if index.file.handle == nil {
			return index, nil
		}
		err = index.checkIntegrity(ctx)
	}
	if err == nil {
		index.identity, err = index.readIdentity(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the index: %w", err), index.Close())
	}
	return index, nil
}

// Close closes the connections.
func (x *Index) Close() error {
	if x.committer != nil {
		x.committer.stop()
		defer x.file.close()
	}
	return errors.Join(x.reader.Close(), x.writer.Close(), x.prober.Close())
}
