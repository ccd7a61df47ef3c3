package index

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
	_ "modernc.org/sqlite" // Registers the driver.
)

const (
	// postgresPoolSize applies to reads and to writes separately, so that no read waits for a lock or a sync.
	postgresPoolSize = 16
	// maxConnectionLifetime bounds the time until checkDurability sees a changed setting.
	maxConnectionLifetime = 5 * time.Minute
)

func limitPool(database *sql.DB, size int) *sql.DB {
	database.SetMaxOpenConns(size)
	database.SetMaxIdleConns(size)
	return database
}

func openSQLite(path string) (*Index, error) {
	if !filepath.IsAbs(path) || strings.Contains(path, "?") {
		return nil, fmt.Errorf("SQLite path %q is relative or has options, expected sqlite:///PATH", path)
	}
	// Photo IDs authorize reads. SQLite gives its log the mode of this file.
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err == nil {
		err = file.Close()
	}
	if err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	source := url.URL{Scheme: "file", Path: path, RawQuery: url.Values{
		"mode":    {"rw"},
		"_txlock": {"immediate"},
		"_pragma": {fmt.Sprintf("busy_timeout(%d)", queryTimeout.Milliseconds()), "journal_mode(WAL)", "synchronous(FULL)"},
	}.Encode()}
	reader, readerErr := sql.Open("sqlite", source.String())
	writer, writerErr := sql.Open("sqlite", source.String())
	if err := errors.Join(readerErr, writerErr); err != nil {
		return nil, err
	}
	// A transaction locks the whole database, so it needs no row locks.
	index := &Index{reader: limitPool(reader, runtime.NumCPU()), writer: limitPool(writer, 1), dialect: strings.NewReplacer(
		"{now}", "CAST(unixepoch('subsec') * 1000 AS BIGINT)", "{clustered}", "WITHOUT ROWID",
		"{lock}", "", "{share}", "", "{skip locked}", "",
	)}
	index.committer = startGroupCommitter(index)
	return index, nil
}

func openPostgres(indexURL string) (*Index, error) {
	config, err := pgx.ParseConfig(indexURL)
	if err != nil {
		return nil, err
	}
	// A paused gateway loses its row locks before the transactions that wait for them time out.
	config.RuntimeParams["idle_in_transaction_session_timeout"] = fmt.Sprint((transactionTimeout / 2).Milliseconds())
	config.RuntimeParams["statement_timeout"] = fmt.Sprint(transactionTimeout.Milliseconds())
	// Of several hosts in the URL, the first that passes is used.
	config.ValidateConnect = checkDurability
	openPool := func() *sql.DB {
		database := limitPool(stdlib.OpenDB(*config), postgresPoolSize)
		database.SetConnMaxLifetime(maxConnectionLifetime)
		return database
	}
	return &Index{reader: openPool(), writer: openPool(), isolation: sql.LevelReadCommitted, dialect: strings.NewReplacer(
		"{now}", "CAST(extract(epoch FROM now()) * 1000 AS BIGINT)", "{clustered}", "",
		"{lock}", "FOR UPDATE", "{share}", "FOR KEY SHARE", "{skip locked}", "FOR UPDATE SKIP LOCKED",
	)}, nil
}

// checkDurability refuses a server that may lag, or lose a commit. It also fixes synchronous_commit for the session,
// against a reload of the server's configuration.
func checkDurability(ctx context.Context, connection *pgconn.PgConn) error {
	result := connection.ExecParams(ctx, `SELECT set_config('synchronous_commit', current_setting('synchronous_commit'), false),
		current_setting('fsync'), pg_is_in_recovery()`, nil, nil, nil, nil).Read()
	if result.Err != nil {
		return result.Err
	}
	switch synchronousCommit, fsync, isInRecovery := string(result.Rows[0][0]), string(result.Rows[0][1]), string(result.Rows[0][2]); {
	case synchronousCommit == "off" || fsync == "off":
		return fmt.Errorf("the database has synchronous_commit = %s and fsync = %s, so it may lose an acknowledged put: neither may be off", synchronousCommit, fsync)
	case isInRecovery != "f":
		return errors.New("the database is a standby, which may return an earlier state: expected the primary")
	}
	return nil
}
