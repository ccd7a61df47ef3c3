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
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

const maxConcurrentDeleteCount = 32

// photoAction is the body of a command whose arguments are photo IDs.
type photoAction func(ctx context.Context, connection *connectionFlags, store *client.Client, ids []client.ID) error

// attachPhotoAction makes command parse all of its arguments, connect with scope, and run action.
func attachPhotoAction(command *cobra.Command, scope auth.Scope, action photoAction) *cobra.Command {
	connection := addConnectionFlags(command.Flags(), defaultPhotoTimeout)
	command.ValidArgsFunction = cobra.NoFileCompletions
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		ids := make([]client.ID, len(arguments))
		for index, argument := range arguments {
			if ids[index], err = client.ParseID(argument); err != nil {
				return fmt.Errorf("argument %d: %w", index+1, err)
			}
		}
		store, err := connection.openPhotoClient(command.Context(), scope)
		if err != nil {
			return err
		}
		defer store.Close()
		return action(command.Context(), connection, store, ids)
	}
	return command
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
	command := &cobra.Command{Use: "get ID [-o FILE]", Short: "Download a photo", Args: cobra.ExactArgs(1)}
	path := command.Flags().StringP("output", "o", "", "write the photo to this `file` instead of standard output")
	return attachPhotoAction(command, auth.ScopeShards, func(ctx context.Context, connection *connectionFlags, store *client.Client, ids []client.ID) error {
		if *path == "" && !output.isJSON && isTerminal(output.stdout) {
			return errcode.InvalidArgument.Errorf("standard output is a terminal: use -o FILE, or -o - to print the photo anyway")
		}
		photo, err := runRequest(ctx, connection, func(ctx context.Context) (*client.Photo, error) { return store.Get(ctx, ids[0]) })
		if err != nil {
			return err
		}
		return writePhoto(output, ids[0], photo, *path)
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
		return fmt.Errorf("write %s: %w", quoteIfNeeded(path), stripPath(err))
	}
	return nil
}

func newDeleteCommand(output *printer) *cobra.Command {
	command := &cobra.Command{Use: "delete ID...", Short: "Delete photos", Args: cobra.MinimumNArgs(1)}
	return attachPhotoAction(command, auth.ScopeWrite, func(ctx context.Context, connection *connectionFlags, store *client.Client, ids []client.ID) error {
		batch := startBatch(ctx, output, "delete", maxConcurrentDeleteCount)
		batch.totalCount.Store(int64(len(ids)))
		for index, id := range ids {
			batch.runItem(fmt.Sprintf("argument %d", index+1), func(ctx context.Context) error {
				if _, err := runRequest(ctx, connection, func(ctx context.Context) (any, error) { return nil, store.Delete(ctx, id) }); err != nil {
					return err
				}
				return output.printResult(map[string]any{"id": id, "deleted": true}, "Deleted "+id.String())
			})
		}
		return batch.waitForItems()
	})
}

func newLocateCommand(output *printer) *cobra.Command {
	command := &cobra.Command{Use: "locate ID", Short: "Show the volume and the servers that hold a photo", Args: cobra.ExactArgs(1)}
	return attachPhotoAction(command, auth.ScopeRead, func(ctx context.Context, connection *connectionFlags, store *client.Client, ids []client.ID) error {
		placement, err := runRequest(ctx, connection, func(ctx context.Context) (*client.Placement, error) { return store.Locate(ctx, ids[0]) })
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
