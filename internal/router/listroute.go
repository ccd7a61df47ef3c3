package router

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// listRefreshDelay is the time after which a late page starts a search for a newer route. It exceeds that of a full page.
const listRefreshDelay = time.Second

// askCurrentMembers is askMembers, restarted once if the route changes while the page is late. Otherwise each
// unresponsive former member would cost listCallTimeout.
func (l *volumeListing) askCurrentMembers(ctx context.Context, view resolver.View, start photoid.ID) (*protocol.ListPhotosResponse, error) {
	viewContext, cancel := context.WithCancel(ctx)
	defer cancel()
	refreshTimer := time.AfterFunc(listRefreshDelay, func() {
		if l.resolver.StartRefresh(l.volume, view.Placement).Wait(viewContext) == nil {
			cancel()
		}
	})
	defer refreshTimer.Stop()
	page, failure := l.askMembers(viewContext, view, start)
	if page == nil && viewContext.Err() != nil && ctx.Err() == nil {
		return l.askMembers(ctx, l.Routes().GetView(l.volume), start)
	}
	return page, failure
}
