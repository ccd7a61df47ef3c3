package bulk

import (
	"context"
	"errors"

	"github.com/bellhaven-photos/bellstore/client"
)

// PrintMissingIDs prints the IDs of input for which the store answers "not found". Any other error is a failed item.
func PrintMissingIDs(ctx context.Context, config Config, input IDInput) error {
	b := StartBatch(ctx, config, "get")
	b.readIDs(input, func(item string, id client.ID) {
		b.RunItem(item, func(ctx context.Context) error {
			_, err := requestPhoto(ctx, b, id, config.Store.GetMetadata)
			if errors.Is(err, client.ErrNotFound) {
				return b.StopOnError(b.output.PrintResult(map[string]any{"id": id, "missing": true}, id.String()))
			}
			return err
		})
	})
	return b.WaitForItems()
}
