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
	return attachPhotoAction(command, auth.ScopeWrite, func(ctx context.Context, connection *connectionFlags, store *client.Client, input bulk.IDInput) error {
		return bulk.DeletePhotos(ctx, buildBulkConfig(output, connection, store, 0), input, rate.value)
	})
}
