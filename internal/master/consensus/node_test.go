package consensus

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
	"github.com/bellhaven-photos/bellstore/test/memnet"
)

const (
	testTimeout     = time.Minute
	pollInterval    = 20 * time.Millisecond
	recoveryCommand = "recovery"
)

// listFSM records the commands that it has applied.
type listFSM struct {
	mutex    sync.Mutex
	commands listSnapshot
}

type listSnapshot []string

func (f *listFSM) listCommands() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.commands)
}

func (f *listFSM) Apply(entry *raft.Log) any {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.commands = append(f.commands, string(entry.Data))
	return nil
}

func (f *listFSM) Snapshot() (raft.FSMSnapshot, error) { return listSnapshot(f.listCommands()), nil }

func (f *listFSM) Restore(contents io.ReadCloser) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return json.NewDecoder(contents).Decode(&f.commands)
}

func (s listSnapshot) Persist(sink raft.SnapshotSink) error { return json.NewEncoder(sink).Encode(s) }
func (listSnapshot) Release()                               {}

type testMaster struct {
	directory, address string
	node               *Node
	fsm                *listFSM
	isLeading          atomic.Bool
	// afterTerm, if set, runs between the end of a leadership and the return of lead.
	afterTerm atomic.Pointer[func()]
	stop      func()
	// runErr receives the result of Run, which must be nil unless the test takes it.
	runErr chan error
	// machine, if set, replaces the real network.
	machine *memnet.Machine
}

func (m *testMaster) start(t *testing.T, group []*testMaster) {
	var network transport.Network
	if m.machine != nil {
		network.OpenListener = m.machine.Listen
	}
	listener, err := network.Listen(m.address, transport.Security{})
	require.NoError(t, err)
	logger := slog.New(slog.NewTextHandler(t.Output(), nil)).With("master", m.address)
	m.fsm = &listFSM{}
	config := Config{
		Directory: m.directory, Address: m.address, FSM: m.fsm, ReplayFSM: &listFSM{}, Logger: logger,
		GetReplayedCluster: getNoCluster, ListServers: func() []clustermap.Server { return nil }, HasServerMajority: m.isLeading.Load,
		Client: transport.NewClient(transport.ClientConfig{DialContext: m.dialWithDamage}), Server: transport.NewServer(transport.ServerConfig{Address: m.address, Logger: logger}),
	}
	for _, peer := range group {
		config.Peers = append(config.Peers, peer.address)
	}
	m.node, err = Open(config)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = config.Server.Serve(listener, http.NotFoundHandler()) })
	m.runErr = make(chan error, 1)
	running.Go(func() {
		defer close(m.runErr)
		m.runErr <- m.node.Run(ctx, m.lead)
	})
	m.stop = sync.OnceFunc(func() {
		cancel()
		_ = config.Server.Shutdown(ctx)
		config.Client.Close()
		running.Wait()
		assert.NoError(t, <-m.runErr)
	})
	t.Cleanup(m.stop)
}

func getNoCluster() clustermap.ClusterID { return 0 }

// declare stands for "master init" and "master recover".
func (m *testMaster) declare(t *testing.T) {
	require.NoError(t, Declare(newOfflineConfig(m.directory), protocol.MasterSet{}, func(uint64) ([]byte, error) { return []byte(recoveryCommand), nil }))
}

// loseLog leaves the identity file, as damage to the database does.
func (m *testMaster) loseLog(t *testing.T) {
	require.NoError(t, os.Remove(filepath.Join(m.directory, databaseFileName)))
}

// waitForExit returns the error with which Run ends.
func (m *testMaster) waitForExit(t *testing.T) error {
	require.Eventually(t, func() bool { return len(m.runErr) > 0 }, testTimeout, pollInterval, "Run has not returned")
	defer m.stop()
	return <-m.runErr
}

func (m *testMaster) lead(ctx context.Context, isRecovery bool) {
	if isRecovery {
		if _, err := m.node.Apply([]byte(recoveryCommand)); err != nil {
			return
		}
	}
	m.isLeading.Store(true)
	<-ctx.Done()
	m.isLeading.Store(false)
	if action := m.afterTerm.Swap(nil); action != nil {
		(*action)()
	}
}

func startGroup(t *testing.T, size int) []*testMaster {
	t.Parallel()
	group := make([]*testMaster, size)
	for index := range group {
		group[index] = &testMaster{directory: t.TempDir(), address: sockettest.ReserveAddress(t)}
		// A later test can get the same port.
		address := group[index].address
		t.Cleanup(func() { disconnectedMasters.Delete(address) })
	}
	initializeGroup(t, group)
	return group
}

// initializeGroup returns once each master has stored a set with all of them.
func initializeGroup(t *testing.T, group []*testMaster) {
	group[0].declare(t)
	for _, master := range group {
		master.start(t, group)
	}
	waitForCommands(t, group, recoveryCommand)
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(group, func(master *testMaster) bool {
			stored, _ := readIdentityFile(master.directory)
			return len(stored.Own.Addresses) != len(group)
		})
	}, testTimeout, pollInterval)
}

// applyCommand commits command, and moves the leader to the front of group.
func applyCommand(t *testing.T, group []*testMaster, command string) {
	index := -1
	require.Eventually(t, func() bool {
		index = slices.IndexFunc(group, func(m *testMaster) bool { return m.isLeading.Load() })
		return index >= 0
	}, testTimeout, pollInterval)
	group[0], group[index] = group[index], group[0]
	_, err := group[0].node.Apply([]byte(command))
	require.NoError(t, err)
}

// waitForCommands tolerates a repeated recovery, which an election during a recovery causes.
func waitForCommands(t *testing.T, group []*testMaster, expected ...string) {
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		for _, master := range group {
			require.Equal(t, expected, slices.Compact(master.fsm.listCommands()))
			require.True(t, master.node.IsCaughtUp())
		}
	}, testTimeout, pollInterval)
}

func TestFailoverIsNotARecoveryAndAnEmptyMasterCatchesUp(t *testing.T) {
	group := startGroup(t, 3)
	applyCommand(t, group, "first")
	group[0].stop()
	applyCommand(t, group[1:], "second")
	require.NoError(t, os.RemoveAll(group[0].directory))
	group[0].start(t, group)
	waitForCommands(t, group, recoveryCommand, "first", "second")
}

func TestLostCommandCausesARecoveryAndAllStateMachinesAgree(t *testing.T) {
	group := startGroup(t, 3)
	applyCommand(t, group, "first")
	waitForCommands(t, group, recoveryCommand, "first")
	group[2].stop()
	applyCommand(t, group[:2], "lost")
	require.NoError(t, group[0].node.raft.Snapshot().Error())
	group[0].stop()
	group[1].stop()
	group[1].loseLog(t)
	group[1].start(t, group)
	group[2].start(t, group)
	applyCommand(t, group[1:], "second")
	group[0].start(t, group)
	waitForCommands(t, group, recoveryCommand, "first", recoveryCommand, "second")
}

func TestNewMasterReplacesAnUnreachableOne(t *testing.T) {
	group := startGroup(t, 3)
	group[2].stop()
	applyCommand(t, group[:2], "first")
	group[2] = &testMaster{directory: t.TempDir(), address: sockettest.ReserveAddress(t)}
	group[2].start(t, group)
	waitForCommands(t, group, recoveryCommand, "first")
	require.Len(t, group[2].node.ListMasters(), 3)
	group[0].stop()
	applyCommand(t, group[1:], "second")
	waitForCommands(t, group[1:], recoveryCommand, "first", "second")
}

func TestSingleMasterRecoversOnANewAddress(t *testing.T) {
	group := startGroup(t, 1)
	applyCommand(t, group, "first")
	group[0].stop()
	group[0].address = sockettest.ReserveAddress(t)
	group[0].declare(t)
	group[0].start(t, group)
	waitForCommands(t, group, recoveryCommand, "first", recoveryCommand)
}

func TestMasterThatOutlivedTwoLostLogsAdoptsTheirState(t *testing.T) {
	group := startGroup(t, 3)
	applyCommand(t, group, "lost")
	waitForCommands(t, group, recoveryCommand, "lost")
	for _, master := range slices.Backward(group) {
		master.stop()
	}
	lastTerm := group[2].node.raft.CurrentTerm()
	require.Eventually(t, func() bool { return uint64(time.Now().Unix()) >= lastTerm }, testTimeout, pollInterval)
	for _, master := range group[:2] {
		master.loseLog(t)
		master.start(t, group)
	}
	applyCommand(t, group[:2], "first")
	applyCommand(t, group[:2], "second")
	group[2].start(t, group)
	waitForCommands(t, group, recoveryCommand, "first", "second")
}

func TestReplicationIsNotPipelined(t *testing.T) {
	master := startGroup(t, 1)[0]
	_, err := master.node.gate.AppendEntriesPipeline(raft.ServerID(master.address), raft.ServerAddress(master.address))
	require.ErrorIs(t, err, raft.ErrPipelineReplicationNotSupported)
}

// The leader's snapshot has the first configuration, which stays in effect until the new master has read the log.
func TestMastersAreAllReplacedBetweenTwoSnapshots(t *testing.T) {
	group := startGroup(t, 3)
	applyCommand(t, group, "first")
	var calls sync.WaitGroup
	for range maxAppendCount {
		calls.Go(func() {
			for range snapshotEntries / maxAppendCount / 2 {
				_, _ = group[0].node.Apply([]byte("first")) // Only the length of the log matters.
			}
		})
	}
	calls.Wait()
	for index := range group {
		group[index].stop()
		added := &testMaster{directory: t.TempDir(), address: sockettest.ReserveAddress(t)}
		group[index] = added
		added.start(t, group)
		require.Eventually(t, func() bool { return added.node.IsCaughtUp() || len(added.runErr) > 0 }, testTimeout, pollInterval)
		require.Empty(t, added.runErr, "the new master has exited")
	}
}
