package listing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// newPage has no successor if next is zero.
func newPage(next photoid.Key, keys ...photoid.Key) *protocol.ListPhotosResponse {
	page := &protocol.ListPhotosResponse{}
	for _, key := range keys {
		page.Photos = append(page.Photos, protocol.ListedPhoto{ID: photoid.ID{Key: key}})
	}
	if next != 0 {
		page.Next = &photoid.ID{Key: next}
	}
	return page
}

func TestIncompletePagesMergeUpToTheEarlierEnd(t *testing.T) {
	for _, pages := range [][3]*protocol.ListPhotosResponse{
		{newPage(0, 1, 3), newPage(0, 2, 3, 4), newPage(0, 1, 2, 3, 4)},
		{newPage(0, 1, 4, 5), newPage(4, 2), newPage(4, 1, 2)},
		{newPage(3, 1), newPage(9, 2, 3, 8), newPage(3, 1, 2)},
	} {
		mergePages(pages[0], pages[1])
		require.Equal(t, pages[2], pages[0])
	}
}
