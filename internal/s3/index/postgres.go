package index

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
)

const (
	// postgresPoolSize applies to reads and to writes separately, so that no read waits for a lock or a sync. The reads
	// include the prober, so that three gateways fit into the default max_connections.
	postgresPoolSize = 16
	// maxConnectionLifetime bounds the time until checkDurability sees a changed synchronous_commit.
	maxConnectionLifetime = 5 * time.Minute
	// serverDataKey is the entry of PgConn.CustomData that identifies the server process of a verified connection.
	serverDataKey = "server"
	// serverExpression changes with each start of a server, and differs between servers.
	serverExpression    = `CAST(extract(epoch FROM pg_postmaster_start_time()) AS TEXT)`
	serverChangeMessage = "the connection leads to another server than the verified one"
)

var postgresDialect = strings.NewReplacer(
	"{now}", "CAST(extract(epoch FROM now()) * 1000 AS BIGINT)", "{clock}", "CAST(extract(epoch FROM clock_timestamp()) * 1000 AS BIGINT)",
	"{clustered}", "", "{table exists}", "to_regclass($1) IS NOT NULL",
	"{lock}", "FOR UPDATE", "{read lock}", "FOR SHARE", "{share}", "FOR KEY SHARE", "{skip locked}", "FOR UPDATE SKIP LOCKED",
	"{elements}", "json_array_elements($1)", "{in texts}", "= ANY(ARRAY(SELECT json_array_elements_text($1)))",
	"{in bytes}", "= ANY(ARRAY(SELECT decode(json_array_elements_text($1), 'hex')))",
)

// sessionDialKey marks the context of a dial that opens a session.
type sessionDialKey struct{}

type postgresConnector struct{ driver.Connector }

// Connect sets a timeout, because the pool also connects in the background, without one.
func (c postgresConnector) Connect(ctx context.Context) (driver.Conn, error) {
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, sessionDialKey{}, true), transactionTimeout)
	defer cancel()
	return c.Connector.Connect(ctx)
}

// refuseCancelRequests keeps pgx from canceling a statement after a timeout. If that is a commit which waits for the
// synchronous standby, PostgreSQL would make it visible. statement_timeout ends any other statement.
func refuseCancelRequests(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if ctx.Value(sessionDialKey{}) == nil {
			return nil, errors.New("cancel requests are disabled")
		}
		return dial(ctx, network, address)
	}
}

func openPostgres(indexURL string) (*Index, error) {
	config, err := pgx.ParseConfig(indexURL)
	if err != nil {
		return nil, err
	}
	index := &Index{isolation: sql.LevelReadCommitted, dialect: postgresDialect}
	config.DialFunc = refuseCancelRequests(config.DialFunc)
	// After pg_cancel_backend, the commit succeeds with only this warning.
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		if notice.Routine == "SyncRepWaitForLSN" {
			index.doubtCount.Add(1)
		}
	}
	// Of several hosts in the URL, the first that passes is used.
	checkTargetSessionAttrs := config.ValidateConnect
	config.ValidateConnect = func(ctx context.Context, connection *pgconn.PgConn) error {
		server, err := index.verifyConnection(ctx, connection)
		if err == nil && checkTargetSessionAttrs != nil {
			err = checkTargetSessionAttrs(ctx, connection)
		}
		if err == nil {
			connection.CustomData()[serverDataKey] = server
			index.server.Store(server)
		}
		return err
	}
	// All pools follow the newest connection, so that the lease is about the server that they use.
	discardOtherServers := stdlib.OptionResetSession(func(_ context.Context, connection *pgx.Conn) error {
		if server := connection.PgConn().CustomData()[serverDataKey]; server != index.server.Load() || server == "" && index.expected.Load() != nil {
			return driver.ErrBadConn
		}
		return nil
	})
	openPool := func(size int, timeout time.Duration) *sql.DB {
		poolConfig := config.Copy()
		poolConfig.RuntimeParams["statement_timeout"] = fmt.Sprint(timeout.Milliseconds())
		database := limitPool(sql.OpenDB(postgresConnector{stdlib.GetConnector(*poolConfig, discardOtherServers)}), size)
		database.SetConnMaxLifetime(maxConnectionLifetime)
		return database
	}
	index.reader, index.writer, index.prober = openPool(postgresPoolSize-1, queryTimeout), openPool(postgresPoolSize, transactionTimeout), openPool(1, queryTimeout)
	return index, nil
}

// guardQuery makes query fail on any PostgreSQL server but the verified one. Behind a pooler, a connection outlives its server.
func (x *Index) guardQuery(query string) string {
	server, _ := x.server.Load().(string)
	if server == "" {
		return query
	}
	// PostgreSQL evaluates the condition once, before the query, and keeps the order of the rows. The cast raises the error.
	return fmt.Sprintf(`SELECT * FROM (%s) AS result WHERE CAST(CASE %s WHEN '%s' THEN 'true' ELSE '%s' END AS BOOLEAN)`,
		query, serverExpression, server, serverChangeMessage)
}

// guardedReader applies guardQuery.
type guardedReader struct {
	*sql.DB
	index *Index
}

func (r guardedReader) QueryContext(ctx context.Context, query string, arguments ...any) (*sql.Rows, error) {
	return r.DB.QueryContext(ctx, r.index.guardQuery(query), arguments...)
}

func (r guardedReader) QueryRowContext(ctx context.Context, query string, arguments ...any) *sql.Row {
	return r.DB.QueryRowContext(ctx, r.index.guardQuery(query), arguments...)
}

// preparePostgresTransaction sets the timeouts, which a pooler would drop from the session. With them, a paused gateway
// loses its row locks before the transactions that wait for those time out.
func (s session) preparePostgresTransaction() error {
	_, err := s.execute(s.index.guardQuery(fmt.Sprintf(
		`SELECT set_config('idle_in_transaction_session_timeout', '%d', true), set_config('statement_timeout', '%d', true)`,
		(transactionTimeout / 2).Milliseconds(), transactionTimeout.Milliseconds())))
	return err
}

func (x *Index) probePostgres(ctx context.Context) error {
	connection, err := x.prober.Conn(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	return connection.Raw(func(driverConnection any) error {
		server, err := x.verifyConnection(ctx, driverConnection.(*stdlib.Conn).Conn().PgConn())
		if err == nil && server != x.server.Load() {
			err = errors.New(serverChangeMessage)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", driver.ErrBadConn, err) // The next probe tries every host again.
		}
		return nil
	})
}

// verifyConnection returns the result of checkDurability, or "" if the index is not bound yet.
func (x *Index) verifyConnection(ctx context.Context, connection *pgconn.PgConn) (server string, err error) {
	expected, doubtCount := x.expected.Load(), x.doubtCount.Load()
	if server, err = checkDurability(ctx, connection); err != nil || expected == nil {
		return "", err
	}
	// The row lock is logged, so this statement returns only once the synchronous standby has every earlier commit. A
	// restart of the primary makes commits visible that were still waiting for it.
	row, err := queryTextRow(ctx, connection, selectIdentity+` FOR KEY SHARE`)
	if err := x.rejectDoubt(doubtCount, err); err != nil {
		return "", fmt.Errorf("verify the index with a commit: %w", err)
	}
	return server, expected.checkEqual(identity{row[0], row[1]})
}

// checkDurability refuses a server that may lag, or lose a commit, and returns an identifier of its process. It also
// fixes synchronous_commit for the session, against a reload of the server's configuration.
func checkDurability(ctx context.Context, connection *pgconn.PgConn) (server string, err error) {
	row, err := queryTextRow(ctx, connection, fmt.Sprintf(`SELECT set_config('synchronous_commit', current_setting('synchronous_commit'), false),
		current_setting('fsync'), pg_is_in_recovery(), current_setting('transaction_read_only'),
		(SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND datname = current_database() AND query_start < now() - interval '%d ms'),
		%s`, queryTimeout.Milliseconds(), serverExpression))
	if err != nil {
		return "", err
	}
	switch synchronousCommit, fsync, isInRecovery, isReadOnly, waitingCount := row[0], row[1], row[2], row[3], row[4]; {
	case synchronousCommit == "off" || fsync == "off":
		return "", fmt.Errorf("the database has synchronous_commit = %s and fsync = %s, so it may lose an acknowledged put: neither may be off", synchronousCommit, fsync)
	case isInRecovery != "f":
		return "", errors.New("the database is a standby, which may return an earlier state: expected the primary")
	case isReadOnly != "off":
		return "", errors.New("the database is read-only, so it may be a former primary with an earlier state: expected the writable primary")
	case waitingCount != "0":
		// A waiting commit outlives its connection, so further ones would use up max_connections.
		return "", fmt.Errorf("%s commits have waited for the synchronous standby for over %v", waitingCount, queryTimeout)
	}
	return row[5], nil
}

func queryTextRow(ctx context.Context, connection *pgconn.PgConn, query string) (row []string, err error) {
	result := connection.ExecParams(ctx, query, nil, nil, nil, nil).Read()
	if result.Err != nil {
		return nil, result.Err
	} else if len(result.Rows) != 1 {
		return nil, fmt.Errorf("the query returned %d rows, expected 1", len(result.Rows))
	}
	for _, value := range result.Rows[0] {
		row = append(row, string(value))
	}
	return row, nil
}
