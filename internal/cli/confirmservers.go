package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func newConfirmServersCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   string(protocol.OperationConfirmServers),
		Short: "State that status names every server, after a recovery of the masters",
		Long: `State that "bellstore status" names every server of the cluster, running or not, except the drained ones.

Recovered masters know only the servers that have reported, and those in their address books. Any others
may store volumes, so "bellstore list" fails after a recovery until this command has run.
Start each server that the status lacks first.`,
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(command.Flags(), defaultAdminTimeout)

	command.RunE = func(*cobra.Command, []string) error {
		leader, closeLeader, err := connection.openLeaderClient(command.Context())
		if err != nil {
			return err
		}
		defer closeLeader()
		status, err := runRequest(command.Context(), connection, func(ctx context.Context) (*protocol.OperationStatus, error) {
			return leaderclient.StartOperation(ctx, leader, &protocol.Operation{Kind: protocol.OperationConfirmServers})
		})
		if err != nil {
			return err
		}
		return output.printResult(status, "Confirmed that the masters know every server.")
	}
	return command
}
