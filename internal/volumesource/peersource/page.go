package peersource

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// pageTimeout is below the time for which a client waits for the page.
	pageTimeout = 2 * time.Second
	// pageCallTimeout leaves time for a second server.
	pageCallTimeout = time.Second
)

// FetchPage returns a page of the peer's listing that is complete, or has all photos of its index.
func (c *Client) FetchPage(ctx context.Context, start photoid.ID) (*protocol.ListPhotosResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	view, err := c.FetchView(ctx, start.Volume)
	if err != nil {
		return nil, err
	}
	if view.Placement.State == clustermap.Retired || view.Placement.IsAwaitingImport() {
		return &protocol.ListPhotosResponse{}, nil
	}
	for _, member := range c.SelectResponsive(view.AppendCoordinators(view.AppendSources(nil, start.Key), start.Key)) {
		var page *protocol.ListPhotosResponse
		if page, err = protocol.ExportPage.CallWithTimeout(ctx, pageCallTimeout, c.transport, member, &start); err == nil {
			return page, nil
		}
		if ctx.Err() != nil {
			break
		}
		if errors.Is(err, context.DeadlineExceeded) {
			c.transport.Peers.MarkFailed(member.Address)
		}
	}
	return nil, errcode.Unavailable.Errorf("list volume %s at the peer site: %v", start.Volume, err)
}
