package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/bulk/manifest"
)

const baseFlagUsage = "`directory` in which the relative paths start, for a manifest of an earlier release or without its .state file"

func newManifestCommand(output *printer) *cobra.Command {
	move := &cobra.Command{
		Use:   "move OLD NEW --manifest FILE",
		Short: "Record that a file or directory was renamed",
		Long: `Record that the file or directory OLD is now NEW, so that its files keep their IDs.

Rename the files first: a line moves only if its new path has its content, and has no line with that content yet.`,
		Example: "  mv photos/new photos/2026\n  bellstore manifest move --manifest uploaded.tsv photos/new photos/2026",
		Args:    cobra.ExactArgs(2),
	}
	path := move.Flags().String("manifest", "", "the `file` that put has written")
	baseDirectory := move.Flags().String("base", "", baseFlagUsage)
	requireFlags(move, "manifest")
	move.RunE = func(_ *cobra.Command, arguments []string) error {
		result, err := manifest.MovePaths(*path, *baseDirectory, arguments[0], arguments[1])
		if err != nil {
			return err
		}
		text := fmt.Sprintf("Moved %s.", formatCount(result.MovedCount, "line"))
		if result.KeptCount > 0 {
			text += fmt.Sprintf(" Kept %s whose new path has other content, no file, or a line already.", formatCount(result.KeptCount, "line"))
		}
		return output.printResult(result, text)
	}
	command := &cobra.Command{Use: "manifest", Short: "Edit the manifest of put", Args: cobra.NoArgs}
	command.RunE = func(*cobra.Command, []string) error { return command.Help() }
	command.AddCommand(move)
	return command
}
