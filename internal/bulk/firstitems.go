package bulk

import (
	"context"
	"sync"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/diskmap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// firstItems holds the result of the first item with each key, so that one run stores no key twice.
// It is safe for concurrent use.
type firstItems struct {
	results *diskmap.Map
	// lastItems maps a key in flight to a channel that is closed when its latest item ends.
	lastItems sync.Map
}

// firstItem has a zero id if the item has failed. Only a key of an import has urlDigest.
type firstItem struct {
	id        client.ID
	urlDigest string
}

// serializeItem returns a function that calls process after the earlier items of key have ended.
func (f *firstItems) serializeItem(stopContext context.Context, key string, process func(context.Context) error) func(context.Context) error {
	done := make(chan struct{})
	previous, hasPrevious := f.lastItems.Swap(key, done)
	return func(ctx context.Context) error {
		defer close(done)
		defer f.lastItems.CompareAndDelete(key, done)
		if hasPrevious {
			select {
			case <-previous.(chan struct{}):
			case <-stopContext.Done():
			}
			if err := context.Cause(stopContext); err != nil {
				return err
			}
		}
		return process(ctx)
	}
}

func (f *firstItems) addItem(key string, item firstItem) error {
	if item.id == (client.ID{}) {
		return f.results.AddValue(key, "")
	}
	return f.results.AddValue(key, item.id.String()+item.urlDigest)
}

func (f *firstItems) findItem(key string) (item firstItem, found bool, err error) {
	value, found, err := f.results.FindValue(key)
	if value == "" {
		return item, found, err
	}
	item.urlDigest = value[photoid.TextSize:]
	item.id, err = client.ParseID(value[:photoid.TextSize])
	return item, found, err
}
