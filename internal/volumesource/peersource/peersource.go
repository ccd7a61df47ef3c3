// Package peersource reads the volumes of the peer site for an import.
package peersource

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/flowcontrol"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peersite"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
)

const (
	locateTimeout = 5 * time.Second
	// maxCatalogCallCount bounds the members that one request tries.
	maxCatalogCallCount = clustermap.ParityShardCount + 1
	// maxTransferCount is the read-ahead of one import.
	maxTransferCount = clustermap.DataShardCount * maxReadAheadCount
)

// Client is safe for concurrent use.
type Client struct {
	// Window admits the transfers of photos.
	Window    *flowcontrol.Window
	transport *transport.Client
	reader    *router.Router
}

// NewClient returns nil if site is nil.
func NewClient(site *peersite.Site) *Client {
	if site == nil {
		return nil
	}
	return &Client{
		Window: &flowcontrol.Window{MaxCount: maxTransferCount}, transport: site.Transport,
		reader: router.New(router.Config{Transport: site.Transport, Bootstrap: site.ListBootstrapAddresses}),
	}
}

// FetchView returns the peer's current route of volume.
func (c *Client) FetchView(ctx context.Context, volume clustermap.VolumeID) (resolver.View, error) {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	if _, err := c.reader.Locate(ctx, photoid.ID{Volume: volume}); err != nil {
		return resolver.View{}, errcode.Unavailable.Errorf("find volume %s at the peer site: %v", volume, err)
	}
	return c.reader.Routes().GetView(volume), nil
}

// SelectResponsive returns the servers that are not unresponsive, or all if there is none.
func (c *Client) SelectResponsive(servers []transport.Peer) []transport.Peer {
	if responsive := slices.DeleteFunc(slices.Clone(servers), func(server transport.Peer) bool { return c.transport.Peers.IsUnresponsive(server.Address) }); len(responsive) > 0 {
		return responsive
	}
	return servers
}

func (c *Client) fetchCatalog(ctx context.Context, request *protocol.CatalogRequest) (*protocol.Catalog, error) {
	view, err := c.FetchView(ctx, request.Source.Volume)
	if err != nil {
		return nil, err
	}
	if view.Placement.IsFenced() {
		return nil, errcode.Unavailable.Errorf("volume %s is %s at the peer site, which may have deleted photos of it: see bellstore site status", request.Source.Volume, view.Placement.State)
	}
	members := view.RankCoordinators(photoid.Key(clustermap.NewRandomID[uint32]()))
	if request.IncludesNeedles && view.Placement.Generation == 0 {
		members = view.ListReplicas()
	}
	members = c.SelectResponsive(members)
	failure := errors.New("no server has its photos")
	for _, member := range members[:min(len(members), maxCatalogCallCount)] {
		var catalog *protocol.Catalog
		if failure = callUntilIdle(ctx, func(int) {}, func(ctx context.Context, body transport.Body) (err error) {
			var empty *buffer.Buffer
			catalog, empty, err = protocol.GetCatalog.CallWithBody(ctx, c.transport, member, request, body)
			empty.Release()
			return err
		}); failure == nil {
			return catalog, nil
		}
	}
	return nil, errcode.Unavailable.Errorf("read the catalog of volume %s at the peer site: %v", request.Source.Volume, failure)
}

// Source is the volumesource.Source of the peer site.
type Source struct {
	Client *Client
	// Attachment is that of the importing placement.
	Attachment clustermap.Attachment
	// OmitsNeedles opens only the tombstones.
	OmitsNeedles bool
	// OnBytes is called as photos arrive. One stripe of an import can outlast the stall timeout of its job.
	OnBytes func(count int)
}

// OpenVolume implements volumesource.Source. ctx also bounds the read-ahead of the result.
func (s Source) OpenVolume(ctx context.Context, volume clustermap.VolumeID, origin clustermap.ClusterID) (volumesource.Volume, error) {
	if s.Client == nil {
		return nil, errcode.Unavailable.Errorf("the server has no --peer-site-endpoints")
	}
	opened := &sourceVolume{client: s.Client, onBytes: s.OnBytes, source: protocol.SourceVolume{Volume: volume, Origin: origin, Attachment: s.Attachment}}
	catalog, err := opened.mergeCatalog(ctx, !s.OmitsNeedles)
	if err != nil {
		return nil, err
	}
	for _, needle := range catalog.Needles {
		opened.needles = append(opened.needles, volumesource.Needle{ID: needle.ID, RecordSize: needle.RecordSize})
	}
	opened.isFinal = catalog.IsFinal
	opened.ctx, opened.cancel = context.WithCancel(ctx)
	return opened, nil
}

type sourceVolume struct {
	client  *Client
	onBytes func(count int)
	source  protocol.SourceVolume
	needles []volumesource.Needle
	isFinal bool
	ctx     context.Context
	cancel  context.CancelFunc
	// omittedCount counts the needles that the peer has failed to return although it serves their volume.
	omittedCount atomic.Int64

	// outageCount counts the failed lookups of waitForPeer, which holds outageMutex. That guards the next fields.
	outageCount atomic.Int64
	outageMutex sync.Mutex
	outageErr   error
	lookupTime  time.Time

	// mutex guards tombstones, and is held during a call of mergeCatalog.
	mutex      sync.Mutex
	tombstones tombstone.Contents
}

func (v *sourceVolume) mergeCatalog(ctx context.Context, includesNeedles bool) (*protocol.Catalog, error) {
	catalog, err := v.client.fetchCatalog(ctx, &protocol.CatalogRequest{Source: v.source, IncludesNeedles: includesNeedles})
	if err != nil {
		return nil, err
	}
	tombstones, err := tombstone.DecodeList(catalog.Tombstones)
	if err != nil {
		return nil, fmt.Errorf("catalog of volume %s at the peer site: %w", v.source.Volume, err)
	}
	v.tombstones.Apply(tombstone.Update{Tombstones: tombstones})
	return catalog, nil
}

// checkDeleted returns volumesource.ErrDeleted if id has a tombstone, and nil if the peer has just proved that it has none.
func (v *sourceVolume) checkDeleted(id photoid.ID) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	var err error
	if !v.tombstones.IsGarbage(id) {
		_, err = v.mergeCatalog(v.ctx, false)
	}
	if v.tombstones.IsGarbage(id) {
		return volumesource.ErrDeleted
	}
	return err
}

func (v *sourceVolume) ListNeedles() ([]volumesource.Needle, bool) { return v.needles, v.isFinal }

func (v *sourceVolume) ListTombstones() []tombstone.Tombstone {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.Clip(v.tombstones.Log.Entries)
}

func (v *sourceVolume) Close() error {
	v.cancel()
	return nil
}
