package cli

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"sync"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/reconcile"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

func newReconcileCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "reconcile --grace DURATION --output-directory DIR -- PROGRAM [ARGUMENT...]",
		Short: "Find the photos that a database lacks, and the IDs that the store lacks",
		Long: `Compare the live photos with the IDs that PROGRAM prints, in UTF-8 text of any layout. It deletes nothing.

PROGRAM runs before the listing, and again after the grace period. It must read the primary
database, and fail unless it has printed every ID in use.
DIR/orphans.txt gets the photos that the database lacks, and DIR/missing.txt the IDs that the store lacks.
An export that ends early looks like orphans. Compare the printed counts with the database,
and only then run "bellstore delete --max-count NUMBER - < DIR/orphans.txt".`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := command.Flags()
	connection := addConnectionFlags(flags, defaultPhotoTimeout)
	connection.sites.Register(flags, false)
	concurrency := addConcurrencyFlag(flags, defaultListConcurrency, "volumes")
	var config reconcile.Config
	flags.StringVar(&config.OutputDirectory, "output-directory", "", "`directory` for the results and the temporary files")
	addDurationFlag(flags, &config.Grace, "grace", 0, "the longest time from the start of an upload until the application commits its ID, or gives up")
	requireFlags(command, "grace", "output-directory")

	command.RunE = func(_ *cobra.Command, arguments []string) error {
		store, err := connection.openPhotoClient(command.Context(), auth.ScopeAdmin)
		if err != nil {
			return err
		}
		defer store.Close()
		config.ExportDatabase = func(ctx context.Context, ids io.Writer) error {
			program := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
			program.Stdout, program.Stderr, program.WaitDelay = ids, output.stderr, connection.timeout
			return program.Run()
		}
		config.ListPhotos = func(ctx context.Context, visit func(photoid.ID) error) error {
			volumes, err := runRequest(ctx, connection, store.ListVolumes)
			if err != nil {
				return err
			}
			return listPhotoIDs(ctx, output, store, volumes, *concurrency, visit)
		}
		result, err := reconcile.Run(command.Context(), config)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("The database has %s. %s lists %s, and %s %s that the store lacks.", formatCount(result.MatchedCount, "live photo"),
			reconcile.OrphansName, formatCount(result.OrphanCount, "orphan"), reconcile.MissingName, formatCount(result.MissingCount, "photo"))
		if result.OrphanCount > 0 {
			text += "\nAn export that has ended early also gives orphans. Before you delete them with --max-count, check that the database has no more IDs than these counts show."
		}
		return output.printResult(result, text)
	}
	return command
}

func listPhotoIDs(ctx context.Context, output *printer, store *client.Client, volumes []string, concurrency int, visit func(photoid.ID) error) error {
	var mutex sync.Mutex
	progress, doneCount := output.startProgress("list"), int64(0)
	defer progress.removeBar()
	visitEntry := func(entry client.ListEntry) error {
		id, err := photoid.Parse(entry.ID.String())
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		return visit(id)
	}
	return parallel.RunUntilError(ctx, volumes, concurrency, func(ctx context.Context, volume string) error {
		for entry, err := range store.List(ctx, volume) {
			if err == nil {
				err = visitEntry(entry)
			}
			if err != nil {
				return fmt.Errorf("volume %s: %w", volume, err)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		doneCount++
		progress.setProgress(doneCount, int64(len(volumes)))
		return nil
	})
}
