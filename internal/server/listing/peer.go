package listing

import (
	"context"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func (s *Service) handleExportPage(ctx context.Context, _ *transport.Call, start *photoid.ID) (*protocol.ListPhotosResponse, error) {
	page, _, err := s.listPage(ctx, *start)
	if err == nil && !page.IsComplete && page.IndexGeneration == 0 {
		return nil, errcode.Unavailable.Errorf("server %s has neither an index nor a caught-up log of volume %s", s.Node.ID, start.Volume)
	}
	return page, err
}

// addPeerPhotos extends an incomplete page by that of the peer site, whose copy may lack the local tombstones.
func (s *Service) addPeerPhotos(ctx context.Context, start photoid.ID, page *protocol.ListPhotosResponse) error {
	peerPage, err := s.peer.FetchPage(ctx, start)
	if err != nil {
		return err
	}
	isGarbage, _, err := s.Members.SnapshotTombstones(start.Volume)
	if err != nil {
		return err
	}
	peerPage.Photos = slices.DeleteFunc(peerPage.Photos, func(photo protocol.ListedPhoto) bool { return isGarbage(photo.ID) })
	mergePages(page, peerPage)
	return nil
}

// mergePages replaces page by a complete peerPage, and otherwise by their union up to the earlier end.
func mergePages(page, peerPage *protocol.ListPhotosResponse) {
	if peerPage.IsComplete {
		page.Photos, page.Next, page.IsComplete = peerPage.Photos, peerPage.Next, true
		return
	}
	if page.Next == nil || peerPage.Next != nil && photoid.Compare(*peerPage.Next, *page.Next) < 0 {
		page.Next = peerPage.Next
	}
	photos := slices.DeleteFunc(append(page.Photos, peerPage.Photos...), func(photo protocol.ListedPhoto) bool {
		return page.Next != nil && photoid.Compare(photo.ID, *page.Next) >= 0
	})
	slices.SortStableFunc(photos, func(a, b protocol.ListedPhoto) int { return photoid.Compare(a.ID, b.ID) })
	page.Photos = slices.CompactFunc(photos, func(a, b protocol.ListedPhoto) bool { return a.ID == b.ID })
}
