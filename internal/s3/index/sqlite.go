package index

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"modernc.org/sqlite"
	sqlite3 "modernc.org/sqlite/lib"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	sqliteNow      = "CAST(unixepoch('subsec') * 1000 AS BIGINT)"
	busyRetryDelay = 10 * time.Millisecond
)

// A transaction locks the whole database, so it needs no row locks.
var sqliteDialect = strings.NewReplacer(
	"{now}", sqliteNow, "{clock}", sqliteNow,
	"{clustered}", "WITHOUT ROWID", "{table exists}", "EXISTS (SELECT 1 FROM sqlite_schema WHERE name = $1)",
	"{lock}", "", "{read lock}", "", "{share}", "", "{skip locked}", "",
	"{elements}", "json_each($1)", "{in texts}", "IN (SELECT value FROM json_each($1))",
	"{in bytes}", "IN (SELECT unhex(value) FROM json_each($1))",
)

// sqliteFile connects only to the file that it has opened first.
type sqliteFile struct {
	driver.Connector
	path string
	// handle is nil until the file exists. It outlives the connections, because closing any descriptor of a file
	// releases the POSIX locks of the process on it.
	handle *os.File
}

func openSQLite(path string) (*Index, error) {
	if !filepath.IsAbs(path) || strings.Contains(path, "?") {
		return nil, fmt.Errorf("SQLite path %q is relative or has options, expected sqlite:///PATH", path)
	}
	source := url.URL{Scheme: "file", Path: path, RawQuery: url.Values{
		"mode":    {"rw"},
		"_txlock": {"immediate"},
		"_pragma": {fmt.Sprintf("busy_timeout(%d)", queryTimeout.Milliseconds()), "journal_mode(WAL)", "synchronous(FULL)"},
	}.Encode()}
	connector, err := sqlite.NewConnector(source.String())
	if err != nil {
		return nil, err
	}
	file := &sqliteFile{Connector: connector, path: path}
	if err := file.open(os.O_RDWR); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	index := &Index{
		reader: limitPool(sql.OpenDB(file), runtime.NumCPU()), writer: limitPool(sql.OpenDB(file), 1), prober: limitPool(sql.OpenDB(file), 1),
		dialect: sqliteDialect, file: file,
	}
	index.committer = startGroupCommitter(index)
	return index, nil
}

func (f *sqliteFile) open(flags int) error {
	// Photo IDs authorize reads. SQLite gives its log the mode of this file.
	handle, err := os.OpenFile(f.path, flags, 0o600)
	if err != nil {
		return err
	}
	if err := checkLogOrigin(handle); err != nil {
		return errors.Join(err, handle.Close())
	}
	f.handle = handle
	return nil
}

func (f *sqliteFile) create() error {
	if f.handle != nil {
		return nil
	}
	return f.open(os.O_RDWR | os.O_CREATE)
}

func (f *sqliteFile) close() {
	if f.handle != nil {
		_ = f.handle.Close() // Nothing was written through it.
	}
}

// checkPath fails if the file has been deleted, replaced or hidden by a mount. A restart would lose any later commit.
func (f *sqliteFile) checkPath() error {
	opened, openedErr := f.handle.Stat()
	current, currentErr := os.Stat(f.path)
	if err := errors.Join(openedErr, currentErr); err != nil {
		return err
	} else if !os.SameFile(opened, current) {
		return fmt.Errorf("%s is no longer the file that this process has opened: restart the gateway", f.path)
	}
	return nil
}

func (f *sqliteFile) Connect(ctx context.Context) (connection driver.Conn, err error) {
	if err := f.checkPath(); err != nil {
		return nil, err
	}
	// Of two processes that switch a new file to the log, one fails without waiting for busy_timeout.
	err = wait.Retry(ctx, queryTimeout, busyRetryDelay, func() (bool, error) {
		connection, err = f.Connector.Connect(ctx)
		failure, isSQLiteError := errors.AsType[*sqlite.Error](err)
		return isSQLiteError && failure.Code() == sqlite3.SQLITE_BUSY, err
	})
	return connection, err
}

// checkIntegrity reads the whole SQLite file. A lookup in a damaged tree can miss a row without an error.
func (x *Index) checkIntegrity(ctx context.Context) error {
	result, err := scanString(x.reader.QueryRowContext(ctx, `PRAGMA integrity_check(1)`))
	if err != nil {
		return fmt.Errorf("check the integrity of %s: %w", x.file.path, err)
	} else if result != "ok" {
		return fmt.Errorf("%s is damaged (%q): restore it, without the files -wal and -shm", x.file.path, result)
	}
	return nil
}
