package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/diskmap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

const (
	defaultListConcurrency = 4
	listBufferSize         = 64 << 10
)

func newListCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "list [VOLUME...]",
		Short: "List the live photos",
		Long: `Print one "ID<TAB>size" line per live photo, of all volumes or of the given ones.

A volume that cannot be listed completely is reported on standard error, and the command fails.
Without VOLUME, it also fails unless a leading master confirms that no volume is missing.
Either way, it prints the photos that it finds.
With --output, the file appears only once it is complete, and repeating an interrupted command resumes it.`,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	connection := addConnectionFlags(command.Flags(), defaultPhotoTimeout)
	connection.sites.Register(command.Flags(), false)
	path := command.Flags().StringP("output", "o", "", "write the listing to this `file` instead of standard output")
	concurrency := addConcurrencyFlag(command.Flags(), defaultListConcurrency, "volumes")

	command.RunE = func(_ *cobra.Command, arguments []string) error {
		volumes, err := normalizeVolumes(arguments)
		if err != nil {
			return err
		}
		store, err := connection.openPhotoClient(command.Context(), auth.ScopeAdmin)
		if err != nil {
			return err
		}
		defer store.Close()
		file, err := openListFile(*path, fmt.Sprint("json=", output.isJSON, " volumes=", volumes))
		if err != nil {
			return err
		}
		defer file.closeFiles()
		var volumeSetErr error
		if len(volumes) == 0 {
			if volumes, volumeSetErr = runRequest(command.Context(), connection, store.ListVolumes); volumeSetErr != nil && len(volumes) == 0 {
				return volumeSetErr
			}
		}
		if volumes, err = file.selectRemaining(volumes); err != nil {
			return err
		}
		batch := startBatch(command.Context(), output, "list", *concurrency, 0)
		// The volumes have a fixed order, so a stop at unreadable ones would hide the later ones from every run.
		batch.ProbeCluster = func(ctx context.Context) error {
			_, err := runRequest(ctx, connection, store.ListVolumes)
			return err
		}
		batch.TotalCount.Store(int64(len(volumes)))
		for _, volume := range volumes {
			batch.RunItem("volume "+volume, func(context.Context) error {
				return listVolume(batch, volume, store.List(batch.StopContext, volume), file)
			})
		}
		if err := errors.Join(batch.WaitForItems(), volumeSetErr); err != nil {
			return fmt.Errorf("%w; the listing is incomplete", err)
		}
		return file.commit()
	}
	return command
}

// normalizeVolumes returns each volume once, in the form of client.ListVolumes.
func normalizeVolumes(arguments []string) (volumes []string, err error) {
	ids, err := parseVolumeIDs(arguments)
	for _, volume := range ids {
		volumes = append(volumes, volume.String())
	}
	slices.Sort(volumes)
	return slices.Compact(volumes), err
}

// listVolume gives file only a complete volume. Standard output also gets the lines of one that fails, so that its
// known photos can be exported.
func listVolume(batch *batch, volume string, entries iter.Seq2[client.ListEntry, error], file *listFile) error {
	if file == nil {
		return writeEntries(batch, entries, batch.output.printLines)
	}
	spool, err := diskmap.CreateUnnamedFile(filepath.Dir(file.path))
	if err != nil {
		return batch.StopOnError(err)
	}
	defer spool.Close()
	if err := writeEntries(batch, entries, func(lines []byte) error {
		_, err := spool.Write(lines)
		return err
	}); err != nil {
		return err
	}
	return batch.StopOnError(file.appendVolume(volume, spool))
}

// writeEntries passes only whole lines to write, because concurrent volumes share standard output.
func writeEntries(batch *batch, entries iter.Seq2[client.ListEntry, error], write func(lines []byte) error) (listErr error) {
	var lines bytes.Buffer
	for entry, err := range entries {
		if err == nil {
			err = batch.output.writeLine(&lines, entry, entry.ID.String()+"\t"+strconv.Itoa(entry.Size))
		}
		listErr = errors.Join(listErr, err)
		if lines.Len() >= listBufferSize {
			if err := write(lines.Next(lines.Len())); err != nil {
				return batch.StopOnError(err)
			}
		}
	}
	return errors.Join(listErr, batch.StopOnError(write(lines.Bytes())))
}
