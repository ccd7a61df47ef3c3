package cli

import (
	"context"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

const (
	// One small group starts per interval, because a burst of deletes runs on 14 servers at once and delays their reads.
	deleteGroupInterval = 7500 * time.Microsecond
	// defaultDeleteRate, in deletes per second, finishes 100,000 in 10 seconds while a server is down.
	// A lower one delays reads less: see journal/bulk-pacing.md.
	defaultDeleteRate = 13_300
	// maxDeleteRate is the limit of the client.
	maxDeleteRate = 20_000
	// maxDeleteGroupCount hides the wait of each group for leases, which is 2 seconds while a server is down.
	maxDeleteGroupCount = 512
)

// deleteGroup holds the IDs of one call, and their names for error messages.
type deleteGroup struct {
	items []string
	ids   []client.ID
}

func newDeleteCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:     "delete (ID... | -)",
		Short:   "Delete photos",
		Long:    `Delete photos. "-" reads one ID per line from standard input. Repeating a delete succeeds.`,
		Example: "  bellstore delete - < ids.txt",
		Args:    cobra.MinimumNArgs(1),
	}
	rate := &boundedCount{value: defaultDeleteRate, maximum: maxDeleteRate}
	command.Flags().Var(rate, "rate", "maximum deletes per second")
	return attachPhotoAction(command, auth.ScopeWrite, func(ctx context.Context, connection *connectionFlags, store *client.Client, input idInput) error {
		batch := startBatch(ctx, output, "delete", maxDeleteGroupCount, connection.timeout)
		batch.readGroups(input, rate.value, func(group deleteGroup) {
			batch.runWork(len(group.ids), func(ctx context.Context) {
				batch.deletePhotos(group, func(ids []client.ID) []error {
					requestContext, cancel := context.WithTimeout(ctx, connection.timeout)
					defer cancel()
					errs := store.DeleteBatch(requestContext, ids)
					for index, err := range errs {
						errs[index] = connection.explainError(requestContext, err)
					}
					return errs
				})
			})
		})
		return batch.waitForItems()
	})
}

// deletePhotos repeats only the deletes of group whose failure may be temporary.
func (b *batch) deletePhotos(group deleteGroup, deleteBatch func([]client.ID) []error) {
	startTime := time.Now()
	failures, _ := retryRequest(b, func() (failures []error, lastFailure error) {
		var failed deleteGroup
		for index, err := range deleteBatch(group.ids) {
			switch item, id := group.items[index], group.ids[index]; {
			case err == nil:
				b.recordResult(item, b.output.printResult(map[string]any{"id": id, "deleted": true}, "Deleted "+id.String()))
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
func (b *batch) readGroups(input idInput, idsPerSecond int, visit func(deleteGroup)) {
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
		case <-b.stopContext.Done(): // A stopped batch sends none of the remaining groups.
		}
		group := deleteGroup{[]string{first.item}, []client.ID{first.id}}
		for range min(len(queue), groupSize-1) {
			next := <-queue
			group.items, group.ids = append(group.items, next.item), append(group.ids, next.id)
		}
		visit(group)
	}
}
