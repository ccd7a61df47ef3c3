package bulk

import (
	"context"
	"math"
	"time"

	"github.com/bellhaven-photos/bellstore/client"
)

const (
	// One small group starts per interval, because a burst of deletes runs on 14 servers at once and delays their reads.
	deleteGroupInterval = 7500 * time.Microsecond
	// DefaultDeleteRate, in deletes per second, finishes 100,000 in 10 seconds while a server is down.
	// A lower one delays reads less: see journal/bulk-pacing.md.
	DefaultDeleteRate = 13_300
	// MaxDeleteRate is the limit of the client.
	MaxDeleteRate = 20_000
	// maxDeleteGroupCount hides the rounds of each group, and its wait for a batch.
	maxDeleteGroupCount = 512
)

// deleteGroup holds the IDs of one call, and their names for error messages.
type deleteGroup struct {
	items []string
	ids   []client.ID
}

// DeletePhotos sends at most idsPerSecond deletes. It ignores config.Concurrency.
func DeletePhotos(ctx context.Context, config Config, input IDInput, idsPerSecond int) error {
	config.Concurrency = maxDeleteGroupCount
	b := StartBatch(ctx, config, "delete")
	b.readGroups(input, idsPerSecond, func(group deleteGroup) {
		b.runWork(len(group.ids), func(ctx context.Context) {
			b.deletePhotos(group, func(ids []client.ID) []error { return config.Store.DeleteBatch(ctx, ids) })
		})
	})
	return b.WaitForItems()
}

// deletePhotos repeats only the deletes of group whose failure may be temporary.
func (b *Batch) deletePhotos(group deleteGroup, deleteBatch func([]client.ID) []error) {
	startTime := time.Now()
	failures, _ := retryRequest(b, func() (failures []error, lastFailure error) {
		var failed deleteGroup
		for index, err := range deleteBatch(group.ids) {
			switch item, id := group.items[index], group.ids[index]; {
			case err == nil:
				b.recordResult(item, b.output.PrintResult(map[string]any{"id": id, "deleted": true}, "Deleted "+id.String()))
			case isRetryable(err):
				failed.items, failed.ids, failures, lastFailure = append(failed.items, item), append(failed.ids, id), append(failures, err), err
			default:
				b.recordResult(item, attributeToVolume(id, startTime, err))
			}
		}
		group = failed
		return failures, lastFailure
	})
	for index, err := range failures {
		b.recordResult(group.items[index], attributeToVolume(group.ids[index], startTime, err))
	}
}

// readGroups calls visit for groups of the IDs of input, with at most idsPerSecond. It reads at most one group ahead.
func (b *Batch) readGroups(input IDInput, idsPerSecond int, visit func(deleteGroup)) {
	groupSize := int(math.Ceil(float64(idsPerSecond) * deleteGroupInterval.Seconds()))
	type namedID struct {
		item string
		id   client.ID
	}
	queue := make(chan namedID, groupSize)
	go func() {
		defer close(queue)
		b.readIDs(input, func(item string, id client.ID) {
			if err := b.outages.checkVolume(id); err != nil {
				b.recordResult(item, err)
			} else {
				queue <- namedID{item, id}
			}
		})
	}()
	ticks := time.Tick(time.Duration(groupSize) * time.Second / time.Duration(idsPerSecond))
	for first := range queue {
		select {
		case <-ticks:
		case <-b.StopContext.Done(): // A stopped batch sends none of the remaining groups.
		}
		group := deleteGroup{[]string{first.item}, []client.ID{first.id}}
		for range min(len(queue), groupSize-1) {
			next := <-queue
			group.items, group.ids = append(group.items, next.item), append(group.ids, next.id)
		}
		visit(group)
	}
}
