package consensus

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/test/memnet"
)

// disconnectedMasters holds the addresses of the masters that exchange no bytes with the others.
var disconnectedMasters sync.Map

var errDisconnected = errors.New("master is disconnected")

type masterConnection struct {
	net.Conn
	addresses []string
}

func (c masterConnection) isDisconnected() bool {
	return slices.ContainsFunc(c.addresses, func(address string) bool {
		_, found := disconnectedMasters.Load(address)
		return found
	})
}

func (c masterConnection) Write(data []byte) (int, error) {
	if c.isDisconnected() {
		return 0, errors.Join(errDisconnected, c.Close())
	}
	return c.Conn.Write(data)
}

func (m *testMaster) dialMaster(ctx context.Context, network, address string) (_ net.Conn, err error) {
	connection := masterConnection{addresses: []string{m.address, address}}
	if connection.isDisconnected() {
		return nil, errDisconnected
	}
	dial := new(net.Dialer).DialContext
	if m.machine != nil {
		dial = m.machine.Dial
	}
	if target, isRedirected := redirectedAddresses.Load(address); isRedirected {
		address = target.(string)
	}
	if connection.Conn, err = dial(ctx, network, address); err != nil {
		return nil, err
	}
	return connection, nil
}

// The recovery leader loses its disk before its voter has caught up. The next leader has a lower term.
func TestVoterOfALostRecoveryFollowsALowerTerm(t *testing.T) {
	group := startGroup(t, 3)
	applyCommand(t, group, "first")
	waitForCommands(t, group, recoveryCommand, "first")
	survivor, voter, lost := group[0], group[1], group[2]
	disconnectedMasters.Store(survivor.address, true)
	voter.stop()
	lost.stop()
	require.Eventually(t, func() bool { return uint64(time.Now().Unix()) > survivor.node.raft.CurrentTerm()+5 }, testTimeout, pollInterval)
	voter.loseLog(t)
	voter.start(t, group)
	lost.start(t, group)
	require.Eventually(t, func() bool { return voter.node.getLeader() == lost.address }, testTimeout, time.Millisecond)
	disconnectedMasters.Store(voter.address, true)
	require.False(t, voter.node.IsCaughtUp())
	lost.stop()
	lost.loseLog(t)
	disconnectedMasters.Delete(survivor.address)
	lost.start(t, group)
	applyCommand(t, []*testMaster{survivor, lost}, "second")
	disconnectedMasters.Delete(voter.address)
	require.Eventually(t, func() bool {
		return voter.node.IsCaughtUp() && slices.Contains(voter.fsm.listCommands(), "second")
	}, testTimeout/2, pollInterval, "a connected master does not catch up")
}

// A master that starts in a partition raises its term to the clock, which is far ahead of an old leader's term.
// The fake clock keeps a lack of CPU from delaying a poll past an election.
func TestHigherTermOfAReturningMasterIsAdopted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, checkHigherTermIsAdopted)
}

func checkHigherTermIsAdopted(t *testing.T) {
	t.Cleanup(func() { time.Sleep(time.Hour) })
	network, group := memnet.New(), make([]*testMaster, 3)
	for index := range group {
		address := fmt.Sprintf("master%d:1", index)
		group[index] = &testMaster{directory: t.TempDir(), address: address, machine: network.AddMachine(address, 1e9)}
	}
	initializeGroup(t, group)
	applyCommand(t, group, "first")
	waitForCommands(t, group, recoveryCommand, "first")
	returning, term := group[2], group[0].node.raft.CurrentTerm()
	disconnectedMasters.Store(returning.address, true)
	returning.stop()
	returning.start(t, group)
	const termGap = 1_000_000
	require.NoError(t, returning.node.gate.raiseTerm(term+termGap))
	var staleLeaderCount atomic.Int32
	for _, master := range group[:2] {
		master.node.raft.RegisterObserver(raft.NewObserver(nil, false, func(observation *raft.Observation) bool {
			if observation.Data == raft.Leader && observation.Raft.CurrentTerm() < term+termGap {
				staleLeaderCount.Add(1)
			}
			return false
		}))
	}
	disconnectedMasters.Delete(returning.address)
	require.Eventually(t, returning.node.IsCaughtUp, testTimeout, pollInterval)
	require.Zero(t, staleLeaderCount.Load(), "a leader was elected below the term of the returning master")
}
