// Package node holds the resources that all services of one storage server share.
package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/datagram"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peersite"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
)

// Node is one running storage server. Its fields do not change.
type Node struct {
	ID     clustermap.ServerID
	BootID clustermap.BootID
	// Boot is set by StartBoot.
	Boot        *readbarrier.Boot
	Directories *datadir.Set
	// Map is the routing cache. Membership never follows from it.
	Map    *clustermap.Map
	Client *transport.Client
	Server *transport.Server
	// Datagrams is nil if the server has no UDP socket.
	Datagrams *datagram.Endpoint
	Admission *admission.Controller
	// Pacer shares the CPU and the links between foreground work and the jobs that the server executes.
	Pacer   *ioscheduler.Pacer
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// MarkChanged schedules a heartbeat with the volume's report. It never blocks or calls back.
	MarkChanged func(clustermap.VolumeID)
	// QueueReport is MarkChanged for a report that can wait for the next heartbeat.
	QueueReport func(clustermap.VolumeID)
	// HasUploadPermit reports whether the leader lets the server acknowledge an upload to the volume now.
	HasUploadPermit func(clustermap.VolumeID) bool
	// StoreBoot returns nil once the address book on the disks has the entry, or a later one.
	StoreBoot func(context.Context, clustermap.Server) error
	// Backup is nil unless the server has a backup URL.
	Backup objectstore.Location
	// PeerSite is nil unless the server has one.
	PeerSite *peersite.Site
	// StalledDirectories maps a *datadir.Directory to the result of IsStalled.
	StalledDirectories sync.Map
}

// IsStalled reports whether directory has completed no read for seconds.
func (n *Node) IsStalled(directory *datadir.Directory) bool {
	isStalled, found := n.StalledDirectories.Load(directory)
	return found && isStalled.(bool)
}

// GetPeer returns the current address of a server. The address is empty if the server is unknown.
func (n *Node) GetPeer(id clustermap.ServerID) transport.Peer {
	server, _ := n.Map.GetServer(id)
	return transport.Peer{Address: server.Address, ID: id}
}

// AttachRoute adds the server's route of volume to an error from which the caller recovers by routing.
func (n *Node) AttachRoute(volume clustermap.VolumeID, err error) error {
	if err == nil || errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.Overloaded) || errors.Is(err, errcode.Busy) {
		return err
	}
	converted := errcode.Convert(err)
	converted.Route = n.Map.GetRoute(volume)
	return converted
}

// Self returns the entry of this process. Map holds a later one if the process is superseded.
func (n *Node) Self() clustermap.Server { return n.Boot.RefreshEntry() }
