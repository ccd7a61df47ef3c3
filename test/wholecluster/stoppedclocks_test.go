package wholecluster

import (
	"context"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func init() {
	scenarios["permits-with-stopped-clocks"] = (*cluster).uploadWithStoppedClocks
}

// uploadWithStoppedClocks requires that the uploads which a retired volume acknowledges stay, and that a salvage serves them.
// The simulation has one clock, so a stub keeps the replicas' permits valid, as stopped clocks would.
func (c *cluster) uploadWithStoppedClocks(writable, _ roles) {
	quorum, others := c.stopQuorum(writable)
	require.NoError(c.t, c.discardVolume(writable.volume))
	c.stopNodes(kill, others...)
	stopStub := c.startPermitStub(writable.volume)
	c.startNodes(quorum...)
	c.waitForUpload(writable.volume)
	stopStub()
	c.recordCopies()

	// The replicas still hold their permits when they learn of the retirement.
	c.startNodes(others...)
	c.waitForServer(quorum[0])
	time.Sleep(2 * time.Minute) // The leader repeats the orders for kept files every minute.
	c.salvageReturnedLogs(writable)
}

// startPermitStub answers heartbeats on the address of a stopped master, with nothing but a permit for volume.
func (c *cluster) startPermitStub(volume clustermap.VolumeID) (stop func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	address := c.masters[0].address
	machine := c.addMachine(address)
	server := transport.NewServer(transport.ServerConfig{Address: address, GetCluster: func() clustermap.ClusterID { return c.id }, Logger: c.logger})
	permits := &protocol.UploadPermits{Token: 1, Durations: map[clustermap.VolumeID]time.Duration{volume: time.Hour}}
	protocol.Heartbeat.Handle(server, func(context.Context, *transport.Call, *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
		return &protocol.HeartbeatResponse{MayHaveVolumes: true, UploadPermits: permits}, nil
	})
	c.tasks.Go(func() { _ = server.Serve(machine.Listen(), http.NotFoundHandler()) })
	return func() {
		machine.Reset()
		_ = server.Shutdown(c.ctx)
	}
}
