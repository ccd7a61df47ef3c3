package cli

import (
	"context"
	"errors"

	"github.com/bellhaven-photos/bellstore/client"
)

// printMissingIDs prints the IDs of input for which the store answers "not found". Any other error is a failed item.
func (b *batch) printMissingIDs(input idInput, getMetadata func(context.Context, client.ID) (client.Metadata, error)) error {
	b.readIDs(input, func(item string, id client.ID) {
		b.runItem(item, func(ctx context.Context) error {
			_, err := requestPhoto(ctx, b, id, getMetadata)
			if errors.Is(err, client.ErrNotFound) {
				return b.stopOnError(b.output.printResult(map[string]any{"id": id, "missing": true}, id.String()))
			}
			return err
		})
	})
	return b.waitForItems()
}
