package masterlink

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// fencedInventory gets a higher fence just before each report.
type fencedInventory struct {
	Inventory
	fence uint64
}

func (i *fencedInventory) DescribeServer() *protocol.HeartbeatRequest {
	return &protocol.HeartbeatRequest{Incarnation: i.fence}
}

func (*fencedInventory) ListVolumes() []clustermap.VolumeID { return []clustermap.VolumeID{1, 2} }

func (i *fencedInventory) BuildReport(volume clustermap.VolumeID) protocol.VolumeReport {
	i.fence++
	return protocol.VolumeReport{Volume: volume}
}

func TestQueuedReportWaitsForTheNextHeartbeat(t *testing.T) {
	reporter := NewReporter(nil, nil)
	reporter.acknowledgedSequence = initialSequence + 1
	reporter.QueueReport(1)
	assert.Empty(t, reporter.wakeUp)
	reporter.MarkChanged(2)
	assert.Len(t, reporter.wakeUp, 1)
	assert.ElementsMatch(t, []protocol.VolumeReport{{Volume: 1}, {Volume: 2}}, reporter.buildRequest(&fencedInventory{}).Volumes)
}

func TestIncarnationCoversEveryFenceBeforeTheReports(t *testing.T) {
	reporter := NewReporter(nil, nil)
	reporter.acknowledgedSequence = 0
	request := reporter.buildRequest(&fencedInventory{})
	assert.Len(t, request.Volumes, 2)
	assert.EqualValues(t, 2, request.Incarnation)
}
