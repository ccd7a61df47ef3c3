package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/contenttype"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// maxBufferedBytes bounds the file contents in memory. A larger file is uploaded alone.
const maxBufferedBytes = 128 << 20

// errSkippedAsDeleted is reported, but does not fail its file.
var errSkippedAsDeleted = errors.New("skipped, because its ID in the manifest is deleted or belongs to another cluster")

// putResult is the JSON form of an upload. It has either Path or Key.
type putResult struct {
	ID   client.ID `json:"id"`
	Path string    `json:"path,omitempty"`
	Key  string    `json:"key,omitempty"`
	Size int       `json:"size"`
	// IsResumed is set if the ID comes from the manifest.
	IsResumed bool `json:"resumed,omitempty"`
	// isListed is set if the manifest has the ID with this path or key.
	isListed bool
	// source is recorded in the manifest's sourceTable, unless it is "".
	source string
}

func (r *putResult) getName() string { return cmp.Or(r.Path, r.Key) }

// uploader is one run of the put command.
type uploader struct {
	putPhoto    func(ctx context.Context, content []byte, contentType string) (client.ID, error)
	getMetadata func(context.Context, client.ID) (client.Metadata, error)
	getPhoto    func(context.Context, client.ID) (*client.Photo, error)
	manifest    *manifest
	output      *printer
	// timeout is the value of --timeout.
	timeout time.Duration
	// verifiesNames is the value of --verify-names.
	verifiesNames bool
	equalFiles    equalFilePolicy
	// skipsDeleted is the value of --skip-deleted.
	skipsDeleted bool

	batch  *batch
	memory *semaphore.Weighted
	// outputFiles are the files that this run writes. They are skipped if they lie in an uploaded directory.
	outputFiles []os.FileInfo
	// processedFiles has the keys of manifest.buildNameKey. It is nil unless two arguments may name one file of a manifest.
	processedFiles *importedKeys
	// deferred holds the files that are processed again once minRank has fallen to the rank of their match.
	deferred *deferredFiles
	minRank  int
}

func newPutCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "put (PATH... | --from-urls FILE)",
		Short: "Upload files, directories or URLs",
		Long: `Upload files and directories, and print one "ID<TAB>path" line per file.
With --from-urls, read "KEY<TAB>URL" lines, and print one "ID<TAB>KEY" line per photo.

An item that fails is reported on standard error, and the others continue.
With --manifest, repeating the command uploads only the items that are missing, and the files that have changed.`,
		Example: "  bellstore put --manifest uploaded.tsv photos/\n  bellstore put --manifest new-ids.tsv --from-urls urls.tsv",
	}
	connection := addConnectionFlags(command.Flags(), defaultPhotoTimeout)
	manifestPath := command.Flags().String("manifest", "", "append each upload to this `file`, and skip the items that it lists")
	urlFilePath := command.Flags().String("from-urls", "", "download the photos that this `file` lists; - is standard input")
	verifiesNames := command.Flags().Bool("verify-names", false, "fail each file whose content does not match the ID in its name, as in a damaged backup")
	skipsDeleted := command.Flags().Bool("skip-deleted", false, "with --verify-names, skip each file whose ID in the manifest is not found, instead of failing it")
	equalFiles := command.Flags().String("equal-files", string(equalFilesFail),
		"`policy` for a file that equals a vanished file of the manifest or one from before it was moved, and is not known to be that file: fail, moved, copied or new")
	concurrency := addConcurrencyFlag(command.Flags(), defaultConcurrency, "uploads")

	command.RunE = func(_ *cobra.Command, paths []string) error {
		if (len(paths) == 0) == (*urlFilePath == "") {
			return errcode.InvalidArgument.Errorf("expected either PATH arguments or --from-urls")
		}
		if *verifiesNames && *urlFilePath != "" {
			return errcode.InvalidArgument.Errorf("--verify-names and --from-urls exclude each other")
		}
		if isManifestFile(*manifestPath, *urlFilePath) {
			return errcode.InvalidArgument.Errorf("--from-urls %s is a file of the manifest, which put would change; rename the list", quoteIfNeeded(*urlFilePath))
		}
		// Without an ID in its name, a new file may be taken for the deleted photo by its checksum alone.
		if *skipsDeleted && !*verifiesNames {
			return errcode.InvalidArgument.Errorf("--skip-deleted needs --verify-names")
		}
		policy := equalFilePolicy(*equalFiles)
		if !slices.Contains([]equalFilePolicy{equalFilesFail, equalFilesAreMoved, equalFilesAreCopied, equalFilesAreNew}, policy) {
			return errcode.InvalidArgument.Errorf("--equal-files is %q, expected fail, moved, copied or new", policy)
		}
		ctx, stop := handleOutputSignals(command.Context())
		defer stop()
		store, err := connection.openPhotoClient(ctx, auth.ScopeWrite)
		if err != nil {
			return err
		}
		defer store.Close()
		u := &uploader{output: output, timeout: connection.timeout, verifiesNames: *verifiesNames, equalFiles: policy, skipsDeleted: *skipsDeleted}
		u.putPhoto = func(ctx context.Context, content []byte, contentType string) (client.ID, error) {
			return runRequest(ctx, connection, func(ctx context.Context) (client.ID, error) { return store.Put(ctx, content, contentType) })
		}
		u.getMetadata, u.getPhoto = bindRequest(connection, store.GetMetadata), bindRequest(connection, store.Get)
		kind, upload := pathManifest, func() error { return u.uploadPaths(ctx, paths, *concurrency) }
		if *urlFilePath != "" {
			kind, upload = keyManifest, func() error {
				return u.uploadURLFile(ctx, *urlFilePath, command.InOrStdin(), *concurrency)
			}
		}
		if u.manifest, err = openManifest(*manifestPath, kind, paths...); err != nil {
			return err
		}
		return errors.Join(upload(), u.manifest.Close())
	}
	return command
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

func (u *uploader) startUploads(ctx context.Context, concurrency int) {
	u.memory = semaphore.NewWeighted(maxBufferedBytes)
	u.batch = startBatch(ctx, u.output, "put", concurrency, u.timeout)
}

func (u *uploader) uploadPaths(ctx context.Context, paths []string, concurrency int) error {
	u.excludeOutput(u.output.stdout)
	u.excludeOutput(u.output.stderr)
	var stateInfo os.FileInfo // os.SameFile is false for nil.
	if u.manifest != nil {
		u.excludeOutput(u.manifest.file)
		u.excludeOutput(u.manifest.sources.file)
		stateInfo, _ = os.Stat(u.manifest.getStatePath())
		var err error
		if u.deferred, err = newDeferredFiles(filepath.Dir(u.manifest.path), u.manifest.estimatedCount); err != nil {
			return err
		}
		defer u.deferred.Close()
	}
	if u.manifest != nil && len(paths) > 1 {
		var err error
		if u.processedFiles, err = newImportedKeys(filepath.Dir(u.manifest.path)); err != nil {
			return err
		}
		defer u.processedFiles.Close()
	}
	u.startUploads(ctx, concurrency)
	isExcluded := func(path string, depth int, isDirectory bool) bool {
		return u.verifiesNames && (isOutsideExport(path, depth, isDirectory) || !isDirectory && isTemporaryFile(path))
	}
	if u.batch.progress != nil {
		go walkFiles(u.batch.stopContext, paths, isExcluded, func(string, error) { u.batch.totalCount.Add(1) })
	}
	var reportedDirectory string
	reportExcluded := func(path string, depth int, isDirectory bool) bool {
		isSkipped := isExcluded(path, depth, isDirectory)
		if isSkipped && isDirectory && filepath.Base(path) != temporaryDirectoryName {
			u.output.printError(fmt.Errorf("--verify-names skips the subdirectory %s", quoteIfNeeded(path)))
		} else if directory := filepath.Dir(path); isSkipped && !isDirectory && !isTemporaryFile(path) && directory != reportedDirectory {
			reportedDirectory = directory
			u.output.printError(fmt.Errorf("--verify-names skips the photos in the subdirectory %s that are not of the volume with that name", quoteIfNeeded(directory)))
		}
		return isSkipped
	}
	visitFile := func(path string, listError error) {
		info, err := os.Stat(path)
		if err := cmp.Or(listError, err); err != nil {
			u.batch.recordResult(path, stripPath(err))
			return
		}
		if os.SameFile(info, stateInfo) || slices.ContainsFunc(u.outputFiles, func(other os.FileInfo) bool { return os.SameFile(info, other) }) {
			return
		}
		if hasSavedState, err := u.manifest.recordMountPoints(path); err != nil {
			u.batch.stop(err)
			return
		} else if hasSavedState {
			stateInfo, _ = os.Stat(u.manifest.getStatePath())
		}
		u.startFile(path, info)
	}
	u.minRank = walkRank
	walkFiles(u.batch.stopContext, paths, reportExcluded, visitFile)
	for u.manifest != nil && u.batch.stopContext.Err() == nil {
		_ = u.batch.workers.Wait() // No worker returns an error.
		var found bool
		if u.minRank, found = u.deferred.popRank(); !found {
			break
		}
		if err := u.deferred.visitPaths(u.minRank, func(path string) bool {
			visitFile(path, nil)
			return u.batch.stopContext.Err() == nil
		}); err != nil {
			u.batch.stop(err)
		}
	}
	return u.batch.waitForItems()
}

// startFile blocks until a worker is free.
func (u *uploader) startFile(path string, info os.FileInfo) {
	process := func(ctx context.Context) error { return u.uploadFile(ctx, path, info) }
	if u.processedFiles != nil {
		process = u.processedFiles.serializeItem(u.batch.stopContext, u.manifest.buildNameKey(path, 0), process)
	}
	u.batch.runWork(1, func(ctx context.Context) {
		err := process(ctx)
		if errors.Is(err, errSkippedAsDeleted) {
			u.output.printItemError(path, err)
			err = nil
		}
		if deferral, isDeferred := errors.AsType[*deferralError](err); !isDeferred {
			u.batch.recordResult(path, err)
		} else if err := u.deferred.addPath(path, deferral.key); err != nil {
			u.batch.stop(err)
		}
	})
}

func (u *uploader) excludeOutput(writer io.Writer) {
	if file, isFile := writer.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			u.outputFiles = append(u.outputFiles, info)
		}
	}
}

func (u *uploader) uploadFile(ctx context.Context, path string, info os.FileInfo) error {
	switch {
	case !info.Mode().IsRegular():
		return errcode.InvalidArgument.Errorf("not a regular file (mode %s)", info.Mode())
	case info.Size() > needle.MaxContentSize:
		return errcode.TooLarge.Errorf("file size %d exceeds the limit of %d bytes", info.Size(), needle.MaxContentSize)
	}
	reservedBytes := min(info.Size(), maxBufferedBytes)
	if err := u.memory.Acquire(u.batch.stopContext, reservedBytes); err != nil {
		return err
	}
	defer u.memory.Release(reservedBytes)
	content, err := os.ReadFile(path)
	result := putResult{Path: path, Size: len(content)}
	if u.manifest != nil {
		var identityErr error
		result.source, identityErr = readFileIdentity(path)
		// The file may be a renamed one, whose line no copy may take. It is read again after the walk.
		if err != nil && identityErr == nil && u.minRank == walkRank {
			return &deferralError{buildUnreadableKey(result.source)}
		}
		err = cmp.Or(err, identityErr)
	}
	if err != nil {
		return stripPath(err)
	}
	if u.verifiesNames {
		if err := verifyFileName(path, content); err != nil {
			return err
		}
	}
	if u.processedFiles == nil {
		return u.storeFile(ctx, &result, content)
	}
	key := u.manifest.buildNameKey(path, checksum.Compute(content))
	first, isRepeated, err := u.processedFiles.findKey(key)
	if err != nil {
		return u.batch.stopOnError(err)
	}
	if isRepeated {
		return u.recordUpload(putResult{ID: first.id, Path: path, Size: len(content), IsResumed: true, isListed: true})
	}
	if err := u.storeFile(ctx, &result, content); err != nil {
		return err
	}
	return u.batch.stopOnError(u.processedFiles.addKey(key, importedKey{id: result.ID}))
}

// storeFile completes and records result.
func (u *uploader) storeFile(ctx context.Context, result *putResult, content []byte) (err error) {
	if err := u.resumeUpload(ctx, result, content); u.skipsDeleted && errors.Is(err, errcode.NotFound) {
		return errSkippedAsDeleted
	} else if err != nil {
		return err
	}
	if !result.IsResumed {
		if result.ID, err = u.uploadContent(ctx, content, contenttype.Detect(content, mime.TypeByExtension(filepath.Ext(result.Path)))); err != nil {
			return err
		}
	}
	return u.recordUpload(*result)
}

// uploadContent may repeat putPhoto, which has canceled the attempts that it abandoned.
func (u *uploader) uploadContent(ctx context.Context, content []byte, contentType string) (client.ID, error) {
	return retryRequest(u.batch, func() (client.ID, error) { return u.putPhoto(ctx, content, contentType) })
}

// describeResumeFailure leaves a new upload to the user, because it would restore a photo that was deleted on purpose.
func describeResumeFailure(err error) error {
	return fmt.Errorf("check the ID in the manifest: %w (if it was deleted or belongs to another cluster, remove its line to upload it again)", err)
}

// resumeByID completes result from the stored photo with result.ID.
func (u *uploader) resumeByID(ctx context.Context, result *putResult) error {
	metadata, err := requestPhoto(ctx, u.batch, result.ID, u.getMetadata)
	result.IsResumed, result.Size = true, metadata.Size
	return err
}

// resumeUpload completes result if an earlier run has uploaded the file, from this path or before a rename.
func (u *uploader) resumeUpload(ctx context.Context, result *putResult, content []byte) (err error) {
	contentChecksum := checksum.Compute(content)
	if result.ID, result.isListed, err = u.manifest.findByName(result.Path, contentChecksum, result.source); err == nil && !result.isListed {
		err = u.resumeRenamed(ctx, result, content, contentChecksum)
	}
	if result.isListed {
		_, removalErr := u.manifest.findInherited(result.ID, true)
		err = errors.Join(err, removalErr)
	}
	if err != nil || !result.isListed {
		return err
	}
	if err := u.resumeByID(ctx, result); err != nil {
		// The file still has its line. Without a source, a later run may not recognize its copy, and upload a deleted photo.
		// Another recorded source stays, because it may be that of the renamed original.
		recorded, sourceErr := u.manifest.sources.findSource(result.ID)
		if sourceErr == nil && (recorded == "" || recorded == result.source) {
			sourceErr = u.manifest.recordSource(result.ID, result.source)
		}
		return cmp.Or(u.batch.stopOnError(sourceErr), describeResumeFailure(err))
	}
	return nil
}

func (u *uploader) resumeRenamed(ctx context.Context, result *putResult, content []byte, contentChecksum uint32) (err error) {
	query := renameQuery{path: result.Path, contentChecksum: contentChecksum, identity: result.source, policy: u.equalFiles, minRank: u.minRank, rivals: u.deferred}
	// Files that are named by one ID are one photo. Files that are named by two IDs are two, whatever their content.
	if u.verifiesNames {
		query.policy, query.rivals = equalFilesAreCopied, nil
	}
	query.isEqual = func(line manifestLine) (bool, error) {
		if u.verifiesNames && !mayHaveSameID(line.name, result.Path) {
			return false, nil
		}
		isEqual, err := u.hasContent(ctx, line.id, content)
		if err != nil {
			return false, describeResumeFailure(err)
		}
		return isEqual, nil
	}
	query.differsFromFile = func(path string) bool {
		other, err := readPhotoFile(path)
		return err == nil && !bytes.Equal(other, content)
	}
	result.ID, result.IsResumed, result.isListed, err = u.manifest.findRenamed(query)
	return err
}

func (u *uploader) hasContent(ctx context.Context, id client.ID, content []byte) (bool, error) {
	if fields, err := photoid.Parse(id.String()); err != nil || fields.Checksum != checksum.Compute(content) {
		return false, err
	}
	photo, err := requestPhoto(ctx, u.batch, id, u.getPhoto)
	if err != nil {
		return false, err
	}
	defer photo.Release()
	return bytes.Equal(photo.Content, content), nil
}

func (u *uploader) recordUpload(result putResult) (err error) {
	line := formatManifestLine(result.ID, result.getName())
	// The source comes first, so that a line that a crash truncates has one.
	err = u.manifest.recordSource(result.ID, result.source)
	if !result.isListed {
		err = errors.Join(err, u.manifest.appendUpload(result.ID, result.getName()))
	}
	if !utf8.ValidString(result.getName()) { // JSON would replace the invalid bytes.
		result.Path, result.Key = quoteIfNeeded(result.Path), quoteIfNeeded(result.Key)
	}
	if err = errors.Join(err, u.output.printResult(result, line)); err != nil {
		// A photo whose ID is lost is an orphan, so no further upload may start.
		err = fmt.Errorf("record photo ID: %w", err)
		u.batch.stop(err)
	}
	return err
}
