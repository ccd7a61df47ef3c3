package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

// photoAction is the body of a command whose arguments are photo IDs.
type photoAction func(ctx context.Context, connection *connectionFlags, store *client.Client, input bulk.IDInput) error

// attachPhotoAction makes command parse all of its arguments, connect with scope, and run action.
func attachPhotoAction(command *cobra.Command, scope auth.Scope, action photoAction) *cobra.Command {
	connection := addConnectionFlags(command.Flags(), defaultPhotoTimeout)
	if command.Name() == "get" {
		connection.sites.Register(command.Flags(), false)
	}
	command.ValidArgsFunction = cobra.NoFileCompletions
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		input, err := parseIDArguments(arguments, command.InOrStdin())
		if err != nil {
			return err
		}
		store, err := connection.openPhotoClient(command.Context(), scope)
		if err != nil {
			return err
		}
		defer store.Close()
		return action(command.Context(), connection, store, input)
	}
	return command
}

func getSingleID(input bulk.IDInput) (client.ID, error) {
	if len(input.IDs) != 1 {
		return client.ID{}, errcode.InvalidArgument.Errorf("expected exactly one photo ID as an argument")
	}
	return input.IDs[0], nil
}

// getResult is the JSON form of a photo. It has either Path or Content.
type getResult struct {
	ID          client.ID `json:"id"`
	Size        int       `json:"size"`
	ContentType string    `json:"content_type"`
	Path        string    `json:"path,omitempty"`
	Content     []byte    `json:"content_base64,omitempty"`
}

func newGetCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "get (ID [-o FILE] | (--output-directory DIR | --print-missing) (ID... | -))",
		Short: "Download photos",
		Long: `Download one photo, or with --output-directory any number. "-" reads one ID per line from standard input.

Each file in the directory is named by its ID. One that has the right checksum already is not downloaded again.`,
		Example: "  bellstore list | bellstore get --output-directory backup -",
		Args:    cobra.MinimumNArgs(1),
	}
	path := command.Flags().StringP("output", "o", "", "write the photo to this `file` instead of standard output")
	directoryPath := command.Flags().String("output-directory", "", "write each photo to a file in this `directory`")
	ignoresMissing := command.Flags().Bool("ignore-missing", false, "with --output-directory, skip the photos that are deleted or were never stored")
	printsMissing := command.Flags().Bool("print-missing", false, "download nothing, and print the IDs that are deleted or were never stored")
	concurrency := addConcurrencyFlag(command.Flags(), defaultConcurrency, "downloads")
	return attachPhotoAction(command, auth.ScopeShards, func(ctx context.Context, connection *connectionFlags, store *client.Client, input bulk.IDInput) error {
		config := buildBulkConfig(output, connection, store, *concurrency)
		id, err := getSingleID(input)
		switch {
		case *printsMissing && (*directoryPath != "" || *path != ""):
			return errcode.InvalidArgument.Errorf("--print-missing excludes --output and --output-directory")
		case *printsMissing:
			return bulk.PrintMissingIDs(ctx, config, input)
		case *directoryPath != "" && *path != "":
			return errcode.InvalidArgument.Errorf("--output and --output-directory exclude each other")
		case *directoryPath != "":
			return bulk.ExportPhotos(ctx, config, input, *directoryPath, *ignoresMissing)
		case err != nil:
			return fmt.Errorf("%w, or --output-directory", err)
		case *path == "" && !output.isJSON && isTerminal(output.stdout):
			return errcode.InvalidArgument.Errorf("standard output is a terminal: use -o FILE, or -o - to print the photo anyway")
		}
		photo, err := config.Store.Get(ctx, id)
		if err != nil {
			return err
		}
		return writePhoto(output, id, photo, *path)
	})
}

func writePhoto(output *printer, id client.ID, photo *client.Photo, path string) (err error) {
	result := getResult{ID: id, Size: len(photo.Content), ContentType: photo.ContentType}
	switch {
	case path != "" && path != "-":
		result.Path = path
		err = writeOutputFile(path, photo.Content)
	case output.isJSON:
		result.Content = photo.Content
	default:
		_, err = output.stdout.Write(photo.Content)
	}
	if err != nil || !output.isJSON {
		return err
	}
	return output.printResult(result, "")
}

// writeOutputFile replaces a regular file atomically. A symbolic link, device or pipe is written
// through, never replaced.
func writeOutputFile(path string, content []byte) error {
	if info, err := os.Stat(path); err == nil {
		if !info.Mode().IsRegular() {
			return os.WriteFile(path, content, 0)
		}
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	if err := renameio.WriteFile(path, content, 0o666, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return fmt.Errorf("write %s: %w", quoteIfNeeded(path), bulk.StripPath(err))
	}
	return nil
}

func newLocateCommand(output *printer) *cobra.Command {
	command := &cobra.Command{Use: "locate ID", Short: "Show the volume and the servers that hold a photo", Args: cobra.ExactArgs(1)}
	return attachPhotoAction(command, auth.ScopeRead, func(ctx context.Context, connection *connectionFlags, store *client.Client, input bulk.IDInput) error {
		id, err := getSingleID(input)
		if err != nil {
			return err
		}
		placement, err := bindRequest(connection, store.Locate)(ctx, id)
		if err != nil {
			return err
		}
		return output.printResult(placement, formatPlacement(placement))
	})
}

func formatPlacement(placement *client.Placement) string {
	summary := [][]any{{"Volume", placement.Volume}, {"State", placement.State}, {"Shard", placement.ShardIndex}}
	if len(placement.Replicas) > 0 {
		summary = append(summary, []any{"Replicas", strings.Join(placement.Replicas, ", ")})
	}
	members := [][]any{{"SHARD", "SERVER", "ADDRESS"}}
	for _, member := range placement.Members {
		members = append(members, []any{member.ShardIndex, member.Server, member.Address})
	}
	return formatTable(summary) + "\n" + formatTable(members)
}
