package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

const (
	// While a server is down, each group waits 2 seconds for leases. These limits hide that wait at the highest rate of the client.
	maxDeleteGroupSize  = 1000
	maxDeleteGroupCount = 64
	// maxGroupDelay is the time for which an ID waits for further input.
	maxGroupDelay = 100 * time.Millisecond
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
	return attachPhotoAction(command, auth.ScopeWrite, func(ctx context.Context, connection *connectionFlags, store *client.Client, input idInput) error {
		batch := startBatch(ctx, output, "delete", maxDeleteGroupCount)
		batch.readGroups(input, func(group deleteGroup) {
			batch.runWork(func(ctx context.Context) {
				requestContext, cancel := context.WithTimeout(ctx, connection.timeout)
				defer cancel()
				for index, err := range store.DeleteBatch(requestContext, group.ids) {
					if id := group.ids[index]; err != nil {
						err = connection.explainError(requestContext, err)
					} else {
						err = output.printResult(map[string]any{"id": id, "deleted": true}, "Deleted "+id.String())
					}
					batch.recordResult(group.items[index], err)
				}
			})
		})
		return batch.waitForItems()
	})
}

// readGroups calls visit for groups of the IDs of input. It reads at most one group ahead.
func (b *batch) readGroups(input idInput, visit func(deleteGroup)) {
	type namedID struct {
		item string
		id   client.ID
	}
	queue := make(chan namedID, maxDeleteGroupSize)
	go func() {
		defer close(queue)
		b.readIDs(input, func(item string, id client.ID) { queue <- namedID{item, id} })
	}()
	for next := range queue {
		var group deleteGroup
		timeout := time.After(maxGroupDelay)
		for hasNext := true; hasNext; {
			group.items, group.ids = append(group.items, next.item), append(group.ids, next.id)
			if hasNext = false; len(group.ids) < maxDeleteGroupSize {
				select {
				case next, hasNext = <-queue:
				case <-timeout:
				}
			}
		}
		visit(group)
	}
}
