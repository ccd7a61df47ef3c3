package consensus

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// blockWrites takes bbolt's write lock, so that a transaction waits as on a hung disk.
func (m *testMaster) blockWrites(t *testing.T) (resume func()) {
	transaction, err := m.node.storage.database.file.Begin(true)
	require.NoError(t, err)
	resume = sync.OnceFunc(func() { assert.NoError(t, transaction.Rollback()) })
	t.Cleanup(resume)
	return resume
}

// failWrites fails the transactions of the open file, and the creation of another.
func failWrites(t *testing.T, failed *storage) (repair func()) {
	failed.writeMutex.Lock()
	defer failed.writeMutex.Unlock()
	directory := filepath.Dir(failed.database.path)
	require.NoError(t, failed.database.file.Close())
	require.NoError(t, os.Rename(directory, directory+"-detached"))
	return func() { require.NoError(t, os.Rename(directory+"-detached", directory)) }
}

func TestLeaderWithAHungDiskIsReplacedAndReturns(t *testing.T) {
	group := startGroup(t, 3)
	applyCommand(t, group, "first")
	hung := group[0]
	resume := hung.blockWrites(t)
	ctx, cancel := context.WithTimeout(t.Context(), electionTimeout)
	defer cancel()
	require.ErrorIs(t, hung.node.VerifyLeader(ctx), context.DeadlineExceeded)
	require.ErrorIs(t, hung.node.PollFollowers(t.Context()), context.DeadlineExceeded)

	applyCommand(t, group[1:], "second")
	_, err := group[1].node.GetMasterState(t.Context(), hung.address)
	require.ErrorContains(t, err, "has not finished")
	require.False(t, hung.node.IsCaughtUp())
	resume()
	require.ErrorIs(t, hung.waitForExit(t), ErrRestart)
	hung.start(t, group)
	waitForCommands(t, group, recoveryCommand, "first", "second")
}

func TestIdleMasterWithAFailedDiskIsDownUntilItCanWrite(t *testing.T) {
	group := startGroup(t, 3)
	applyCommand(t, group, "first")
	waitForCommands(t, group, recoveryCommand, "first")
	failed := group[2]
	repair := failWrites(t, failed.node.storage)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := group[0].node.GetMasterState(t.Context(), failed.address)
		require.ErrorContains(collect, err, "cannot write to "+failed.directory)
	}, testTimeout, pollInterval)
	require.False(t, failed.node.IsCaughtUp())
	applyCommand(t, group[:2], "second")
	require.Empty(t, failed.runErr)
	repair()
	require.ErrorIs(t, failed.waitForExit(t), ErrRestart)
	failed.start(t, group)
	waitForCommands(t, group, recoveryCommand, "first", "second")
}

func TestTermThatCannotBeStoredCausesNoPanicAndGetsNoVote(t *testing.T) {
	filled := fillStorage(t, t.TempDir())
	defer filled.close()
	repair := failWrites(t, filled)
	require.NoError(t, filled.SetUint64([]byte("CurrentTerm"), 8), "Raft panics on this error")
	repair()
	require.Error(t, filled.SetUint64([]byte("LastVoteTerm"), 8))
	require.Error(t, filled.StoreLog(&raft.Log{Index: 121, Term: 8}))
}

// damageLogRoot edits the root page of the log's bucket, which is a branch.
func damageLogRoot(t *testing.T, damaged *storage, edit func(page []byte)) {
	transaction, err := damaged.database.file.Begin(false)
	require.NoError(t, err)
	offset := int(transaction.Bucket([]byte(logBucket)).Root()) * os.Getpagesize()
	require.NoError(t, transaction.Rollback())
	page := readFile(t, damaged.database.path)[offset:][:os.Getpagesize()]
	require.EqualValues(t, boltBranchPage, binary.NativeEndian.Uint16(page[boltFlagsOffset:]))
	edit(page)
	file, err := os.OpenFile(damaged.database.path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt(page, int64(offset))
	require.NoError(t, err)
}

func requireIntactAfterClose(t *testing.T, expected *storage) {
	require.NoError(t, expected.close())
	reopened, err := openTestStorage(filepath.Dir(expected.database.path), &listFSM{})
	require.NoError(t, err)
	defer reopened.close()
	require.Equal(t, expected.records, reopened.records)
}

func TestWriteSurvivesACycleInTheOpenDatabase(t *testing.T) {
	for name, write := range map[string]func(*storage) error{
		"append": func(s *storage) error { return s.StoreLog(&raft.Log{Index: 121, Term: 7}) },
		"delete": func(s *storage) error { return s.DeleteRange(31, 35) },
	} {
		t.Run(name, func(t *testing.T) {
			filled := fillStorage(t, t.TempDir())
			damageLogRoot(t, filled, func(page []byte) {
				for index := range int(binary.NativeEndian.Uint16(page[boltCountOffset:])) {
					copy(page[boltHeaderSize+index*boltElementSize+8:], page[:8]) // The child is the page itself.
				}
			})
			require.NoError(t, write(filled))
			requireIntactAfterClose(t, filled)
		})
	}
}

func TestIdleDatabaseIsScrubbed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filled := fillStorage(t, t.TempDir())
		damageLogRoot(t, filled, func(page []byte) { binary.NativeEndian.PutUint16(page[boltCountOffset:], 1) })
		ctx, cancel := context.WithTimeout(t.Context(), scrubInterval+2*probeInterval)
		defer cancel()
		require.NoError(t, filled.runProbes(ctx))
		requireIntactAfterClose(t, filled)
	})
}
