package index

import (
	"context"
	"database/sql"
	"encoding/hex"
	"encoding/json"
	"errors"
	"time"
)

// session runs statements under one timeout, in a transaction or each by itself.
type session struct {
	index    *Index
	ctx      context.Context
	executor interface {
		ExecContext(context.Context, string, ...any) (sql.Result, error)
		QueryContext(context.Context, string, ...any) (*sql.Rows, error)
		QueryRowContext(context.Context, string, ...any) *sql.Row
	}
}

// scanner is *sql.Row or *sql.Rows.
type scanner interface{ Scan(...any) error }

func limitPool(database *sql.DB, size int) *sql.DB {
	database.SetMaxOpenConns(size)
	database.SetMaxIdleConns(size)
	return database
}

// encodeList returns the parameter $1 of the placeholders {elements} and {in texts}. With it, a statement takes any
// number of rows in one round trip.
func encodeList[Element any](elements []Element) string {
	encoded, _ := json.Marshal(append([]Element{}, elements...)) // Strings and integers always marshal.
	return string(encoded)
}

// encodeBytes is encodeList for the placeholder {in bytes}.
func encodeBytes(values []string) string {
	encoded := make([]string, len(values))
	for position, value := range values {
		encoded[position] = hex.EncodeToString([]byte(value))
	}
	return encodeList(encoded)
}

// detachContext ignores the cancellation of ctx, which would close a connection for each caller that disconnects.
func detachContext(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), timeout)
}

func (x *Index) read(ctx context.Context, run func(session) error) error {
	ctx, cancel := detachContext(ctx, queryTimeout)
	defer cancel()
	return x.runWithLease(ctx, func() error { return run(session{x, ctx, guardedReader{x.reader, x}}) })
}

// write commits the statements of run if it returns nil.
func (x *Index) write(ctx context.Context, run func(session) error) error {
	ctx, cancel := detachContext(ctx, transactionTimeout)
	defer cancel()
	// The transaction holds its locks during the check, so no later write of its rows can precede the commit.
	runAndCheck := func(s session) error {
		if err := run(s); err != nil {
			return err
		}
		return checkAbandonment(ctx)
	}
	return x.runWithLease(ctx, func() error {
		if x.committer != nil {
			return x.committer.submitWrite(ctx, runAndCheck)
		}
		return x.runTransaction(ctx, func(s session) error {
			if err := s.preparePostgresTransaction(); err != nil {
				return err
			}
			return runAndCheck(s)
		})
	})
}

func (x *Index) runTransaction(ctx context.Context, run func(session) error) error {
	transaction, err := x.writer.BeginTx(ctx, &sql.TxOptions{Isolation: x.isolation})
	if err != nil {
		return err
	}
	if err := run(session{x, ctx, transaction}); err != nil {
		_ = transaction.Rollback() // A failed rollback closes the connection, which also ends the transaction.
		return err
	}
	return transaction.Commit()
}

// writeStatement is write for one statement, in one round trip. It returns the number of changed rows. It may commit
// after its client has disconnected, so it must change nothing that a client can see.
func (x *Index) writeStatement(ctx context.Context, statement string, arguments ...any) (rowCount int64, err error) {
	if x.committer != nil {
		err = x.write(WithAbandonmentCheck(ctx, nil), func(s session) (err error) {
			rowCount, err = s.execute(statement, arguments...)
			return err
		})
		return rowCount, err
	}
	ctx, cancel := detachContext(ctx, transactionTimeout)
	defer cancel()
	err = x.runWithLease(ctx, func() (err error) {
		rowCount, err = session{x, ctx, x.writer}.execute(statement, arguments...)
		return err
	})
	return rowCount, err
}

func (s session) execute(statement string, arguments ...any) (rowCount int64, err error) {
	result, err := s.executor.ExecContext(s.ctx, s.index.dialect.Replace(statement), arguments...)
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

func (s session) queryRow(query string, arguments ...any) *sql.Row {
	return s.executor.QueryRowContext(s.ctx, s.index.dialect.Replace(query), arguments...)
}

// queryRows returns the result of scan for every row, or an error.
func queryRows[Row any](s session, scan func(scanner) (Row, error), query string, arguments ...any) (results []Row, err error) {
	rows, err := s.executor.QueryContext(s.ctx, s.index.dialect.Replace(query), arguments...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		result, err := scan(rows)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return results, rows.Err()
}

// readRows is queryRows in a session of its own.
func readRows[Row any](ctx context.Context, x *Index, scan func(scanner) (Row, error), query string, arguments ...any) (results []Row, err error) {
	err = x.read(ctx, func(s session) error {
		results, err = queryRows(s, scan, query, arguments...)
		return err
	})
	return results, err
}

func scanString(row scanner) (value string, err error) {
	err = row.Scan(&value)
	return value, err
}

func replaceNoRows(err, replacement error) error {
	if errors.Is(err, sql.ErrNoRows) {
		return replacement
	}
	return err
}

// unixTime scans a column of Unix milliseconds.
type unixTime struct{ target *time.Time }

func (t unixTime) Scan(source any) error {
	var milliseconds sql.NullInt64
	err := milliseconds.Scan(source)
	*t.target = time.UnixMilli(milliseconds.Int64).UTC()
	return err
}
