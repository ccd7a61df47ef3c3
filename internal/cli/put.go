package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/bulk"
	"github.com/bellhaven-photos/bellstore/internal/bulk/manifest"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

// putFlags are the flags of the put command.
type putFlags struct {
	manifestPath, urlFilePath, equalFiles string
	files                                 bulk.FileOptions
	urls                                  bulk.URLOptions
}

func newPutCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "put (PATH... | --from-urls FILE)",
		Short: "Upload files, directories or URLs",
		Long: `Upload files and directories, and print one "ID<TAB>path" line per file.
With --from-urls, read "KEY<TAB>URL" lines, and print one "ID<TAB>KEY" line per photo.

An item that fails is reported on standard error, and the others continue.
With --manifest, repeating the command uploads only the items that are missing, and the files that have changed.
After renaming files, run "bellstore manifest move".`,
		Example: "  bellstore put --manifest uploaded.tsv photos/\n  bellstore put --manifest new-ids.tsv --from-urls urls.tsv",
	}
	f, flags := &putFlags{}, command.Flags()
	connection := addConnectionFlags(flags, defaultPhotoTimeout)
	connection.sites.Register(flags, true)
	flags.StringVar(&f.manifestPath, "manifest", "", "append each upload to this `file`, and skip the items that it lists")
	flags.StringVar(&f.files.BaseDirectory, "base", "", baseFlagUsage)
	flags.StringVar(&f.equalFiles, "equal-files", "fail", "`policy` for a new file that equals a vanished or deleted one of the manifest: fail or new")
	flags.BoolVar(&f.files.VerifiesNames, "verify-names", false, "fail each file whose content does not match the ID in its name, as in a damaged backup")
	flags.BoolVar(&f.files.SkipsDeleted, "skip-deleted", false, "with --verify-names, skip each file whose ID in the manifest is not found, instead of failing it")
	flags.StringVar(&f.urlFilePath, "from-urls", "", "download the photos that this `file` lists; - is standard input")
	flags.StringSliceVar(&f.urls.IgnoredParameters, "ignore-url-parameters", nil, "`names` of query parameters that only sign a URL, so that a new value is no new URL")
	flags.BoolVar(&f.urls.IsSourceImmutable, "immutable-source", false, "state that the source never overwrites a photo, so that a recorded URL needs no request")
	concurrency := addConcurrencyFlag(flags, defaultConcurrency, "uploads")

	command.RunE = func(_ *cobra.Command, paths []string) error {
		if err := f.validateFlags(paths); err != nil {
			return err
		}
		input := command.InOrStdin()
		if f.urlFilePath != "" && f.urlFilePath != standardInputArgument {
			file, err := os.Open(f.urlFilePath)
			if err != nil {
				return err
			}
			defer file.Close()
			input = file
		}
		ctx, stop := handleOutputSignals(command.Context())
		defer stop()
		store, err := connection.openPhotoClient(ctx, auth.ScopeWrite)
		if err != nil {
			return err
		}
		defer store.Close()
		config := buildBulkConfig(output, connection, store, *concurrency)
		if f.urlFilePath != "" {
			f.urls.ManifestPath = f.manifestPath
			return bulk.UploadURLs(ctx, config, input, f.urls)
		}
		f.files.ManifestPath, f.files.EqualFilesAreNew = f.manifestPath, f.equalFiles == "new"
		f.files.ExcludedFiles = listRegularFiles(output.stdout, output.stderr)
		return bulk.UploadFiles(ctx, config, paths, f.files)
	}
	return command
}

func (f *putFlags) validateFlags(paths []string) error {
	urlFile, _ := os.Stat(f.urlFilePath) // os.SameFile is false for nil.
	switch {
	case (len(paths) == 0) == (f.urlFilePath == ""):
		return errcode.InvalidArgument.Errorf("expected either PATH arguments or --from-urls")
	case f.files.VerifiesNames && f.urlFilePath != "":
		return errcode.InvalidArgument.Errorf("--verify-names and --from-urls exclude each other")
	case f.manifestPath != "" && slices.ContainsFunc(manifest.ListFiles(f.manifestPath), func(other os.FileInfo) bool { return os.SameFile(urlFile, other) }):
		return errcode.InvalidArgument.Errorf("--from-urls %s is a file of the manifest, which put would change; rename the list", quoteIfNeeded(f.urlFilePath))
	case f.files.SkipsDeleted && !f.files.VerifiesNames:
		return errcode.InvalidArgument.Errorf("--skip-deleted needs --verify-names")
	case f.equalFiles != "fail" && f.equalFiles != "new":
		return errcode.InvalidArgument.Errorf(`--equal-files is %q, expected fail or new; record a rename with "bellstore manifest move OLD NEW"`, f.equalFiles)
	}
	return nil
}

// handleOutputSignals lets the uploads in flight be recorded when the output is closed: a write to a closed pipe
// fails with EPIPE, and SIGHUP ends the returned context unless nohup has disabled it.
func handleOutputSignals(ctx context.Context) (context.Context, context.CancelFunc) {
	signal.Ignore(syscall.SIGPIPE)
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

// listRegularFiles returns the regular files among writers.
func listRegularFiles(writers ...io.Writer) (files []os.FileInfo) {
	for _, writer := range writers {
		if file, isFile := writer.(*os.File); isFile {
			if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
				files = append(files, info)
			}
		}
	}
	return files
}
