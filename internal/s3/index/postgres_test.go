package index_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/index/indextest"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
	"github.com/bellhaven-photos/bellstore/test/tier"
)

const (
	waitTimeout         = time.Minute
	pollInterval        = 20 * time.Millisecond
	countWaitingCommits = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
)

// requireUnavailable requires an error that a client receives as 503.
func requireUnavailable(t *testing.T, err error) {
	t.Helper()
	require.Error(t, err)
	require.NotErrorAs(t, err, new(*s3error.Error))
}

func (f *fixture) getObjectError() error {
	_, err := f.GetObject(f.t.Context(), objectName)
	return err
}

// setStandbyNames returns once commits wait for a standby, of which the server has none, or no longer do.
func (f *fixture) setStandbyNames(names string) {
	require.NoError(f.t, indextest.Execute(f.url, "ALTER SYSTEM SET synchronous_standby_names = '"+names+"'"))
	require.NoError(f.t, indextest.Execute(f.url, "SELECT pg_reload_conf()"))
	require.Eventually(f.t, func() bool {
		return indextest.QueryNumber(f.t, f.url, "SELECT length(current_setting('synchronous_standby_names'))") == int64(len(names))
	}, waitTimeout, pollInterval)
	// The checkpointer publishes the setting.
	require.NoError(f.t, indextest.Execute(f.url, "CHECKPOINT"))
}

// startWaitingDelete returns once the commit of a delete waits for the standby.
func (f *fixture) startWaitingDelete() <-chan error {
	f.requirePut(objectName)
	require.NoError(f.t, f.Verify(f.t.Context()))
	f.setStandbyNames("absent")
	result := make(chan error, 1)
	go func() { result <- f.DeleteObjects(f.t.Context(), objectName.Bucket, objectName.Key) }()
	require.Eventually(f.t, func() bool { return indextest.QueryNumber(f.t, f.url, countWaitingCommits) > 0 }, waitTimeout, pollInterval)
	return result
}

func TestTimeoutRevealsNoCommitThatTheStandbyLacks(t *testing.T) {
	t.Parallel()
	tier.SkipSlowTest(t)
	f := newFixture(t, indextest.StartPostgres(t).CreateDatabase(t))
	requireUnavailable(t, <-f.startWaitingDelete())
	assert.Never(t, func() bool { return indextest.QueryNumber(t, f.url, "SELECT count(*) FROM objects") == 0 }, 500*time.Millisecond, pollInterval)
	for range 50 {
		require.ErrorContains(t, f.getObjectError(), "have waited for the synchronous standby")
	}
	assert.EqualValues(t, 1, indextest.QueryNumber(t, f.url, countWaitingCommits), "refused requests leave no process behind")
	f.setStandbyNames("")
	require.Eventually(t, func() bool { return errors.Is(f.getObjectError(), s3error.NoSuchKey) }, waitTimeout, pollInterval)
}

func TestVisibleCommitThatTheStandbyLacksIsNotServed(t *testing.T) {
	t.Parallel()
	tier.SkipSlowTest(t)
	for name, revealCommit := range map[string]func(*indextest.Postgres, *fixture){
		"restart": func(server *indextest.Postgres, _ *fixture) {
			server.Kill()
			server.Start()
		},
		"cancellation": func(_ *indextest.Postgres, f *fixture) {
			require.NoError(f.t, indextest.Execute(f.url, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := indextest.StartPostgres(t)
			f := newFixture(t, server.CreateDatabase(t))
			deleteResult := f.startWaitingDelete()
			revealCommit(server, f)
			requireUnavailable(t, <-deleteResult)
			require.Zero(t, indextest.QueryNumber(t, f.url, "SELECT count(*) FROM objects"))
			for range 3 {
				requireUnavailable(t, f.getObjectError())
			}
		})
	}
}

func TestFormerPrimaryIsSkipped(t *testing.T) {
	t.Parallel()
	former, current := indextest.StartPostgres(t), indextest.StartPostgres(t)
	formerURL, currentURL := former.CreateDatabase(t), current.CreateDatabase(t)
	f := newFixture(t, formerURL)
	require.NoError(t, indextest.Execute(formerURL, "ALTER SYSTEM SET default_transaction_read_only = on"))
	require.NoError(t, indextest.Execute(formerURL, "SELECT pg_reload_conf()"))
	require.Eventually(t, func() bool { return f.Verify(t.Context()) != nil }, waitTimeout, pollInterval)
	require.ErrorContains(t, f.getObjectError(), "read-only", "on a connection that was open before")

	newFixture(t, currentURL).requirePut(objectName)
	bothHostsURL := formerURL + "," + current.GetDirectory()
	for _, parameters := range []string{"", "&target_session_attrs=read-write"} {
		require.NoError(t, newFixture(t, bothHostsURL+parameters).getObjectError())
	}
	_, err := index.Open(t.Context(), currentURL+"&target_session_attrs=standby")
	require.ErrorContains(t, err, "not in hot standby")
}

func TestEmptiedDatabaseIsNeverServed(t *testing.T) {
	t.Parallel()
	server := indextest.StartPostgres(t)
	f := newFixture(t, server.CreateDatabase(t))
	f.requirePut(objectName)
	require.NoError(t, indextest.Execute(f.url, "DROP SCHEMA public CASCADE; CREATE SCHEMA public"))
	opened, err := index.Open(t.Context(), f.url)
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	assert.Zero(t, indextest.QueryNumber(t, f.url, "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'"))

	// A gateway on a new host creates an index for the same cluster.
	newFixture(t, f.url)
	server.Kill()
	server.Start()
	for range 3 {
		requireUnavailable(t, f.getObjectError())
		requireUnavailable(t, f.CreateBucket(t.Context(), "other"))
	}
	assert.ErrorContains(t, f.getObjectError(), "expected index")
}

func TestStandbyBehindAPoolerIsNotRead(t *testing.T) {
	t.Parallel()
	server := indextest.StartPostgres(t)
	f := newFixture(t, server.StartPooler(t, server.CreateDatabase(t)))
	f.requirePut(objectName)
	require.NoError(t, f.getObjectError())
	server.RestartAsStandby()
	for range 3 {
		requireUnavailable(t, f.getObjectError())
	}
}

func TestPausedGatewayLosesItsLocksBehindAPooler(t *testing.T) {
	t.Parallel()
	tier.SkipSlowTest(t)
	server := indextest.StartPostgres(t)
	f := newFixture(t, server.StartPooler(t, server.CreateDatabase(t)))
	f.requirePut(objectName)
	content, write := f.recordContent()
	err := f.PutObject(t.Context(), objectName, content, write, func(current *index.Content) error {
		if current != nil {
			_, err := f.putObject(f.other, objectName)
			assert.NoError(t, err)
		}
		return nil
	})
	requireUnavailable(t, err)
	assert.NotErrorIs(t, err, context.DeadlineExceeded, "the server ends the transaction, and not a timer of the gateway")
}

func TestWriteOfAClientThatLeavesDuringALockWaitIsRolledBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t, indextest.StartPostgres(t).CreateDatabase(t))
	content, write := f.recordContent()
	for name, runWrite := range map[string]func(context.Context) error{
		"PutObject":    func(ctx context.Context) error { return f.PutObject(ctx, objectName, content, write, allowAny) },
		"CreateBucket": func(ctx context.Context) error { return f.CreateBucket(ctx, "other") },
		"SetCORS":      func(ctx context.Context) error { return f.SetCORS(ctx, objectName.Bucket, "cors") },
	} {
		holder, err := pgx.Connect(t.Context(), f.url)
		require.NoError(t, err)
		_, err = holder.Exec(t.Context(), "BEGIN; LOCK TABLE buckets")
		require.NoError(t, err)
		var isAbandoned atomic.Bool
		result := make(chan error, 1)
		go func() { result <- runWrite(index.WithAbandonmentCheck(t.Context(), isAbandoned.Load)) }()
		require.Eventually(t, func() bool {
			return indextest.QueryNumber(t, f.url, "SELECT count(*) FROM pg_locks WHERE NOT granted") > 0
		}, waitTimeout, pollInterval)
		isAbandoned.Store(true)
		require.NoError(t, holder.Close(t.Context()))
		assert.ErrorContains(t, <-result, "disconnected", name)
	}
	assert.Equal(t, s3error.NoSuchKey, f.getObjectError())
}

// delayingWriter delays and counts the messages to the server.
type delayingWriter struct {
	io.Writer
	delay        time.Duration
	messageCount *atomic.Int64
}

func (w delayingWriter) Write(data []byte) (int, error) {
	w.messageCount.Add(1)
	time.Sleep(w.delay)
	return w.Writer.Write(data)
}

// startDelayingProxy returns the URL of a database at the distance roundTripTime.
func startDelayingProxy(t *testing.T, directURL string, roundTripTime time.Duration, messageCount *atomic.Int64) string {
	parsed, err := url.Parse(directURL)
	require.NoError(t, err)
	socketPath := filepath.Join(parsed.Query().Get("host"), ".s.PGSQL.5432")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			downstream, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer downstream.Close()
				if upstream, err := net.Dial("unix", socketPath); err == nil {
					defer upstream.Close()
					go func() { _, _ = io.Copy(delayingWriter{upstream, roundTripTime, messageCount}, downstream) }()
					_, _ = io.Copy(downstream, upstream)
				}
			}()
		}
	}()
	parsed.Host, parsed.RawQuery = listener.Addr().String(), "sslmode=disable"
	return parsed.String()
}

func TestNoOperationTakesARoundTripPerRow(t *testing.T) {
	t.Parallel()
	tier.SkipSlowTest(t)
	// A first use of a statement also prepares it, and a new connection is verified.
	const rowCount, maxRoundTripCount = 1000, 50
	var messageCount atomic.Int64
	ctx, directURL := t.Context(), indextest.StartPostgres(t).CreateDatabase(t)
	f := newFixture(t, startDelayingProxy(t, directURL, 50*time.Millisecond, &messageCount))
	require.NoError(t, indextest.Execute(directURL, fmt.Sprintf(`
		CREATE VIEW numbers AS SELECT n, convert_to(n::text, 'UTF8') AS name FROM generate_series(1, %d) AS n;
		INSERT INTO objects SELECT 'bucket', name || suffix::bytea, 0, '', 0, '', '{}' FROM numbers, unnest('{/a,/b,/c}'::text[]) AS suffix;
		INSERT INTO uploads SELECT 'bucket', 'key', name, 0, 0, '{}' FROM numbers;
		INSERT INTO attempts SELECT write_id, write_id || n, 0 FROM numbers, unnest('{committed,abandoned}'::text[]) AS write_id`, rowCount)))
	write := index.Write{ID: "committed"}
	var keys, garbageIDs []string
	for number := 1; number <= rowCount; number++ {
		keys, garbageIDs = append(keys, fmt.Sprint(number, "/a")), append(garbageIDs, fmt.Sprint("abandoned", number))
		write.Attempts = append(write.Attempts, client.Attempt(fmt.Sprint(write.ID, number)))
	}
	checkOperation := func(name string, run func() error, remainingRows string) {
		messageCount.Store(0)
		assert.NoError(t, run(), name)
		assert.LessOrEqual(t, messageCount.Load(), int64(maxRoundTripCount), name)
		assert.Zero(t, indextest.QueryNumber(t, directURL, "SELECT count(*) FROM "+remainingRows), name)
	}
	checkOperation("ListObjects", func() error {
		page, err := f.ListObjects(ctx, index.ListQuery{Bucket: objectName.Bucket, Delimiter: "/", MaxEntryCount: rowCount})
		assert.Len(t, page.Entries, rowCount)
		return err
	}, "garbage")
	checkOperation("DeleteObjects", func() error { return f.DeleteObjects(ctx, objectName.Bucket, keys...) }, "objects WHERE key LIKE '%/a'")
	checkOperation("PutObject", func() error { return f.PutObject(ctx, objectName, &index.Content{}, write, allowAny) }, "attempts WHERE write_id = 'committed'")
	checkOperation("AbandonWrite", func() error { return f.AbandonWrite(ctx, "abandoned") }, "attempts")
	checkOperation("RemoveGarbage", func() error { return f.RemoveGarbage(ctx, garbageIDs) }, "garbage")
	require.NoError(t, indextest.Execute(directURL, "DELETE FROM objects"))
	checkOperation("DeleteBucket", func() error { return f.DeleteBucket(ctx, objectName.Bucket) }, "uploads")
}
