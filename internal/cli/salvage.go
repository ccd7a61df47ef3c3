package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/salvage"
)

func newSalvageCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "salvage VOLUME... --output DIR",
		Short: "Save the surviving photos of volumes that are below 10 members or shards for good",
		Long: `Save the surviving photos of volumes that are below 10 members or shards for good.

This cannot be undone: a salvaged volume serves no request again, even if its servers return.
Each undeleted photo is written to DIR/VOLUME/, in a file named after its ID. Upload the files
with "bellstore put", and then free the volume's space with "bellstore retire".
In a cluster with a key, the command needs --key-file, and accepts no token.`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	connection := addConnectionFlags(command.Flags(), defaultAdminTimeout)
	directory := command.Flags().StringP("output", "o", "", "`directory` for the photos")
	trustsRestarted := command.Flags().Bool("trust-restarted-members", false, "state that no live member was restored from a backup or has lost files; otherwise deleted photos may be saved")
	requireFlags(command, "output")
	cobra.CheckErr(command.Flags().MarkHidden("token"))
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		volumes, err := parseVolumeIDs(arguments)
		if err != nil {
			return err
		}
		if err := createWritableDirectory(*directory); err != nil {
			return err
		}
		client, err := connection.openNodeClient(command.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		salvager := newSalvager(output, leaderclient.New(client, connection.endpoints), connection)
		salvager.OutputDirectory, salvager.TrustsRestartedMembers = *directory, *trustsRestarted
		return salvageVolumes(command.Context(), output, salvager, volumes)
	}
	return command
}

func newSalvager(output *printer, leader *leaderclient.Client, connection *connectionFlags) *salvage.Salvager {
	return &salvage.Salvager{
		Client: leader.GetTransport(), Leader: leader, Timeout: connection.timeout,
		OnPermitWait: func(reason error) { output.printError(fmt.Errorf("waiting: %w", reason)) },
	}
}

// salvageVolumes reports a volume that fails, and continues with the next.
func salvageVolumes(ctx context.Context, output *printer, salvager *salvage.Salvager, volumes []clustermap.VolumeID) (exitError error) {
	for _, volume := range volumes {
		progress := output.startProgress("salvage " + volume.String())
		salvager.OnProgress = progress.setProgress
		result, err := salvager.SalvageVolume(ctx, volume)
		progress.removeBar()
		if err == nil {
			err = output.printResult(result, formatSalvage(result))
		}
		switch {
		case errors.Is(err, errcode.Unauthorized):
			return fmt.Errorf("%w (salvage needs the cluster key in --key-file, and accepts no token)", err)
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case err != nil:
			output.printItemError(volume.String(), err)
			exitError = exitFailure
		}
	}
	return exitError
}

func createWritableDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	if err := unix.Access(path, unix.W_OK); err != nil {
		return fmt.Errorf("cannot write to %s: %w", quoteIfNeeded(path), err)
	}
	return nil
}

// openNodeClient returns a client that authenticates with the cluster key, and never with a token.
func (f *connectionFlags) openNodeClient(ctx context.Context) (*transport.Client, error) {
	config, err := f.buildConfig(ctx, auth.ScopeAdmin)
	security := getSecurity(config)
	if err == nil && f.keyFile != "" {
		security.Keys, err = auth.LoadKeyring(f.keyFile)
	}
	if err != nil {
		return nil, err
	}
	connections := transport.NewClient(transport.ClientConfig{Security: security})
	return connections, f.pinCluster(ctx, connections)
}

func formatSalvage(result *salvage.Result) string {
	var text strings.Builder
	for _, photo := range result.Lost {
		fmt.Fprintf(&text, "lost\t%s\n", photo)
	}
	fmt.Fprintf(&text, "Volume %s: saved %s, lost %d, skipped %d deleted.", result.Volume, formatCount(result.SavedCount, "photo"), len(result.Lost), result.DeletedCount)
	if result.EarlierCount > 0 {
		fmt.Fprintf(&text, " An earlier run saved %d more, which can no longer be read.", result.EarlierCount)
	}
	if result.IsIncomplete {
		text.WriteString(" No complete index or log survives, so further photos may be lost.")
	}
	return text.String()
}
