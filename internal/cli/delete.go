package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

func newDeleteCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:     "delete (ID... | -)",
		Short:   "Delete photos",
		Long:    `Delete photos. "-" reads one ID per line from standard input. Repeating a delete succeeds.`,
		Example: "  bellstore delete - < ids.txt",
		Args:    cobra.MinimumNArgs(1),
	}
	rate := &boundedCount{value: bulk.DefaultDeleteRate, maximum: bulk.MaxDeleteRate}
	command.Flags().Var(rate, "rate", "maximum deletes per second")
	maxCount := command.Flags().Uint32("max-count", 0, "read all input first, and delete nothing if it has more than this `number` of IDs")
	return attachPhotoAction(command, auth.ScopeWrite, func(ctx context.Context, connection *connectionFlags, store *client.Client, input bulk.IDInput) error {
		deletePhotos := func(input bulk.IDInput) error {
			return bulk.DeletePhotos(ctx, buildBulkConfig(output, connection, store, 0), input, rate.value)
		}
		if command.Flags().Changed("max-count") {
			return bulk.RunWithinLimit(ctx, input, int64(*maxCount), deletePhotos)
		}
		return deletePhotos(input)
	})
}
