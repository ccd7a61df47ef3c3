package faults

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// Four members advertise a port on which nothing listens. --max-garbage-age only shortens the wait of 7 days.
func TestSafetyUnreachableMembersAreReplaced(t *testing.T) {
	t.Parallel()
	advertisedAddresses := map[*localcluster.Node]string{}
	v := startDefaultCluster(t, localcluster.Config{
		ServerCount: 18, RepairDelay: 5 * time.Second, MasterArguments: []string{"--max-garbage-age=5s"},
		GetServerArguments: func(server *localcluster.Node) []string {
			if address := advertisedAddresses[server]; address != "" {
				return []string{"--advertise", address}
			}
			return nil
		},
	}).fillVolume()
	v.runOperation("seal")
	members := v.listMembers()
	for _, member := range members[:4] {
		advertisedAddresses[member], _ = v.AllocateAddress()
	}
	v.Apply(v.Restart, members[:4]...)
	for _, member := range members[:4] {
		v.waitForCondition(member.Name()+" has caught up", func() bool {
			return slices.ContainsFunc(v.getStatus().Servers, func(server protocol.ServerStatus) bool {
				return server.Address == advertisedAddresses[member] && server.IsReady
			})
		})
		status, _, _ := v.SendRequest(member, http.MethodGet, "/readyz", nil)
		assert.Equal(t, http.StatusServiceUnavailable, status, "no peer reaches %s", member.Name())
	}
	v.DeletePhotos(v.photos[:deletedCount]...)
	time.Sleep(75 * time.Second)
	verdict, _ := v.TryCommand("check-stop", members[4].ID)
	storedCount := v.countStoredPhotos(v.photos[:deletedCount])
	t.Logf("after 75 s: %d deleted photos on disk; status: %q; check-stop: %q", storedCount, v.getStatusLine(), verdict)
	v.Apply(v.Terminate, members[4])
	time.Sleep(3 * time.Second)
	counts := v.countStatuses(members[5], v.photos[deletedCount:])
	t.Logf("GET after that stop: %v", counts)
	assert.Zero(t, storedCount)
	assert.Zero(t, counts[http.StatusServiceUnavailable])
}
