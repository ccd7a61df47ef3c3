package faults

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// partitionDuration exceeds every timeout after which a server becomes unusable.
const partitionDuration = 20 * time.Second

// firewall drops the traffic of the connections from one listening address to another.
type firewall struct {
	isBlocked atomic.Pointer[func(source, destination string) bool]
}

func (f *firewall) setRule(isBlocked func(source, destination string) bool) {
	f.isBlocked.Store(&isBlocked)
}

func (f *firewall) removeRule() { f.setRule(func(string, string) bool { return false }) }

func (f *firewall) newNetwork(source string) transport.Network {
	return transport.Network{DialContext: func(ctx context.Context, network, destination string) (net.Conn, error) {
		isBlocked := func() bool { return (*f.isBlocked.Load())(source, destination) }
		if isBlocked() {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		connection, err := new(net.Dialer).DialContext(ctx, network, destination)
		if err != nil {
			return nil, err
		}
		return &filteredConnection{Conn: connection, isBlocked: isBlocked}, nil
	}}
}

type filteredConnection struct {
	net.Conn
	isBlocked func() bool
	// hasLostData makes the loss permanent, because a stream cannot skip bytes.
	hasLostData atomic.Bool
}

func (c *filteredConnection) Write(data []byte) (int, error) {
	if c.hasLostData.Load() || c.isBlocked() {
		c.hasLostData.Store(true)
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func startFirewalledCluster(t *testing.T) (*memoryCluster, *firewall) {
	m, filter := startMemoryCluster(t, 1), &firewall{}
	filter.removeRule()
	t.Cleanup(filter.removeRule)
	m.stopMaster()
	stopServers(m.machines...)
	m.masterConfig.Network, m.masterConfig.RepairDelay = filter.newNetwork(m.masterConfig.Listen), shortRepairDelay
	for _, filtered := range m.machines {
		filtered.network = filter.newNetwork(filtered.node.Address)
	}
	m.startAllNodes()
	return m, filter
}

func (c *cluster) getServerStatus(server *localcluster.Node) protocol.ServerStatus {
	statuses := c.getStatus().Servers
	return statuses[slices.IndexFunc(statuses, func(status protocol.ServerStatus) bool { return status.ID.String() == server.ID })]
}

// requireReplacement waits until member has fault and no shard, and checks what status prints for it.
func (v *volume) requireReplacement(member *localcluster.Node, fault protocol.ServerFault, expectedReason string) {
	v.T.Helper()
	v.waitForCondition("the unusable member is replaced", func() bool {
		status := v.getServerStatus(member)
		return status.Fault == fault && status.ShardCount == 0 && v.getStatus().Health == protocol.Healthy
	})
	require.NotContains(v.T, v.listMembers(), member)
	output, err := v.TryCommand("status")
	require.ErrorContains(v.T, err, "exit status 3")
	assert.Contains(v.T, output, "1 unusable server")
	assert.Contains(v.T, output, expectedReason)
	assert.Contains(v.T, output, v.getServerStatus(member).FaultTime.UTC().Format(time.RFC3339))
}

func TestStopIsUnsafeRightAfterMembersBecomeUnreachable(t *testing.T) {
	t.Parallel()
	m, filter := startFirewalledCluster(t)
	members := m.createSealedVolume().listMembers()
	m.RunCommand("check-stop", members[4].ID)
	filter.setRule(func(_, destination string) bool {
		return slices.ContainsFunc(members[:4], func(member *localcluster.Node) bool { return member.Address == destination })
	})
	output, err := m.TryCommand("check-stop", members[4].ID)
	require.ErrorContains(t, err, "exit status 4", output)
}

func TestPartitionedMemberIsReplacedAndReturns(t *testing.T) {
	runCases(t, map[string]protocol.ServerFault{"inbound": protocol.FaultUnreachable, "outbound": protocol.FaultIsolated}, func(t *testing.T, fault protocol.ServerFault) {
		m, filter := startFirewalledCluster(t)
		v := m.createSealedVolume()
		member := v.listMembers()[0]
		filter.setRule(func(source, destination string) bool {
			if fault == protocol.FaultUnreachable {
				return destination == member.Address
			}
			return source == member.Address && destination != m.masterConfig.Listen
		})
		v.requireReplacement(member, fault, "cannot connect to")
		assert.Equal(t, []string{member.ID}, m.listServersWithFaultEvents(), "the member's failed probes count against its peers")
		filter.removeRule()
		m.waitForCondition("the server is live", func() bool { return m.getServerStatus(member).IsLive })
		m.verifyRecovery()
		m.RunCommand("status")
	})
}

// listServersWithFaultEvents returns the IDs of the servers that have been unusable.
func (c *cluster) listServersWithFaultEvents() (ids []string) {
	for _, event := range callLeader(c, protocol.GetStatus, &protocol.StatusRequest{MaxEventCount: 4096}).Events {
		isFault := slices.ContainsFunc(protocol.ServerFaults, func(fault protocol.ServerFault) bool { return strings.HasSuffix(event.Message, " is "+string(fault)) })
		if id := strings.Fields(event.Message)[1]; isFault && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestPartitionedLeaderMakesNoServerUnusable(t *testing.T) {
	runCases(t, map[string]bool{"the leader connects to no server": false, "a rack and the leader exchange nothing": true}, func(t *testing.T, isRackPartition bool) {
		m, filter := startFirewalledCluster(t)
		sealed, writable := m.createSealedVolume(), m.fillVolume()
		expectedMembers, leader, rack := sealed.listMembers(), m.masterConfig.Listen, m.listRacks()["0"]
		filter.setRule(func(source, destination string) bool {
			isInRack := slices.ContainsFunc(rack, func(server *localcluster.Node) bool { return server.Address == source || server.Address == destination })
			return source == leader && !isRackPartition || isInRack && isRackPartition && (source == leader || destination == leader)
		})
		time.Sleep(partitionDuration)
		m.RunCommand("status")
		writable.runOperation("seal")
		sealed.runOperation("compact")
		assert.Equal(t, expectedMembers, sealed.listMembers())
		assert.Empty(t, m.listServersWithFaultEvents())
		filter.removeRule()
		m.verifyRecovery()
	})
}

func TestServerWithNoWritableDiskIsReplaced(t *testing.T) {
	t.Parallel()
	m := startMemoryCluster(t, 2)
	v, writable := m.createSealedVolume(), m.fillVolume()
	member := excludeNodes(writable.listReplicas(), v.listNonMembers()...)[0]
	m.findMachine(member).fs.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Write {
			return syscall.EROFS
		}
		return nil
	})
	m.DeletePhotos(v.listLivePhotos(1)...)
	v.requireReplacement(member, protocol.FaultUnwritable, syscall.EROFS.Error())
	writable.runOperation("seal")
	v.runOperation("compact")
	m.UploadPhotos(photoCount)
	m.VerifyPhotos(excludeNodes(m.listRunningServers(), member)...)
}
