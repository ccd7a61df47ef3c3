package bulk

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"mime"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/manifest"
	"github.com/bellhaven-photos/bellstore/internal/bulk/tsv"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/contenttype"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// checksPerTransfer is the number of checks of recorded files that load the cluster as much as one upload does.
// journal/manifest-keys.md has the measurement.
const checksPerTransfer = 4

// errNotStarted is the result of a file that was waiting for a transfer slot when its batch stopped.
var errNotStarted = errors.New("not started")

// FileOptions are the options of UploadFiles.
type FileOptions struct {
	// ManifestPath is "" for a run without a manifest. BaseDirectory is that of manifest.Options.
	ManifestPath, BaseDirectory string
	// VerifiesNames requires each file to be named by an ID with its checksum. That ID then identifies it in the manifest.
	VerifiesNames bool
	// SkipsDeleted reports a file whose ID in the manifest is not found, without failing it. It needs VerifiesNames.
	SkipsDeleted bool
	// EqualFilesAreNew uploads a file although it may be the renamed file of a line.
	EqualFilesAreNew bool
	// ExcludedFiles are skipped, like the files of the manifest.
	ExcludedFiles []os.FileInfo
}

// fileUploader is one run of UploadFiles.
type fileUploader struct {
	*uploader
	FileOptions
	// mayRepeatFiles is set if two items may have one key in the manifest.
	mayRepeatFiles bool
	// transferSlots bounds the files that are read, compared or uploaded. The other workers only check recorded IDs.
	transferSlots *semaphore.Weighted
}

// transferSlot is one file's share of fileUploader.transferSlots.
type transferSlot struct {
	slots  *semaphore.Weighted
	isHeld bool
}

func (s *transferSlot) acquireSlot(ctx context.Context) bool {
	s.isHeld = s.slots.Acquire(ctx, 1) == nil
	return s.isHeld
}

// releaseSlot does nothing unless the slot is held.
func (s *transferSlot) releaseSlot() {
	if s.isHeld {
		s.isHeld = false
		s.slots.Release(1)
	}
}

// UploadFiles uploads the files at and below paths that the manifest lacks, and prints the ID of each file.
func UploadFiles(ctx context.Context, config Config, paths []string, options FileOptions) error {
	manifestOptions := manifest.Options{Kind: manifest.Paths, BaseDirectory: options.BaseDirectory, AllowsCopiedTree: options.EqualFilesAreNew || options.VerifiesNames}
	if options.VerifiesNames {
		manifestOptions.GetFileKey = getFileNameID
	}
	u := &fileUploader{FileOptions: options, transferSlots: semaphore.NewWeighted(int64(config.Concurrency))}
	u.mayRepeatFiles = options.ManifestPath != "" && (len(paths) > 1 || options.VerifiesNames)
	config.Concurrency *= checksPerTransfer
	return runUploads(ctx, config, options.ManifestPath, manifestOptions, u.mayRepeatFiles, func(shared *uploader) {
		u.uploader = shared
		if u.manifest != nil {
			u.ExcludedFiles = slices.Concat(u.ExcludedFiles, manifest.ListFiles(options.ManifestPath))
		}
		u.startFiles(paths)
	})
}

func (u *fileUploader) startFiles(paths []string) {
	isExcluded := func(path string, depth int, isDirectory bool) bool {
		return u.VerifiesNames && (isOutsideExport(path, depth, isDirectory) || !isDirectory && isTemporaryFile(path))
	}
	if u.batch.progress != nil {
		go walkFiles(u.batch.StopContext, paths, isExcluded, func(string, error) { u.batch.TotalCount.Add(1) })
	}
	var reportedDirectory string
	reportExcluded := func(path string, depth int, isDirectory bool) bool {
		isSkipped := isExcluded(path, depth, isDirectory)
		if isSkipped && isDirectory && filepath.Base(path) != temporaryDirectoryName {
			u.batch.output.PrintItemError("", fmt.Errorf("--verify-names skips the subdirectory %s", tsv.QuoteIfNeeded(path)))
		} else if directory := filepath.Dir(path); isSkipped && !isDirectory && !isTemporaryFile(path) && directory != reportedDirectory {
			reportedDirectory = directory
			u.batch.output.PrintItemError("", fmt.Errorf("--verify-names skips the photos in the subdirectory %s that are not of the volume with that name", tsv.QuoteIfNeeded(directory)))
		}
		return isSkipped
	}
	walkFiles(u.batch.StopContext, paths, reportExcluded, u.startFile)
}

// startFile blocks until a worker is free.
func (u *fileUploader) startFile(path string, listErr error) {
	info, err := os.Stat(path)
	if err := cmp.Or(listErr, err); err != nil {
		u.batch.recordResult(path, StripPath(err))
		return
	}
	if slices.ContainsFunc(u.ExcludedFiles, func(other os.FileInfo) bool { return os.SameFile(info, other) }) || u.manifest != nil && u.manifest.IsTemporaryFile(path) {
		return
	}
	slot := &transferSlot{slots: u.transferSlots}
	process := func(ctx context.Context) error { return u.uploadFile(ctx, path, info, slot) }
	if u.mayRepeatFiles {
		process = u.firstItems.serializeItem(u.batch.StopContext, u.manifest.BuildFileKey(path, 0), process)
	}
	u.batch.runWork(1, func(ctx context.Context) {
		defer slot.releaseSlot() // A failure that stops the batch does so before another upload takes the slot.
		if err := process(ctx); !errors.Is(err, errNotStarted) {
			u.batch.recordResult(path, err)
		}
	})
}

func (u *fileUploader) uploadFile(ctx context.Context, path string, info os.FileInfo, slot *transferSlot) error {
	switch {
	case !info.Mode().IsRegular():
		return errcode.InvalidArgument.Errorf("not a regular file (mode %s)", info.Mode())
	case info.Size() > needle.MaxContentSize:
		return errcode.TooLarge.Errorf("file size %d exceeds the limit of %d bytes", info.Size(), needle.MaxContentSize)
	}
	if !slot.acquireSlot(u.batch.StopContext) {
		return errNotStarted
	}
	reservedBytes := min(info.Size(), maxBufferedBytes)
	if err := u.memory.Acquire(u.batch.StopContext, reservedBytes); err != nil {
		return err
	}
	defer u.memory.Release(reservedBytes)
	content, err := os.ReadFile(path)
	if err != nil {
		return StripPath(err)
	}
	if u.VerifiesNames {
		if err := verifyFileName(path, content); err != nil {
			return err
		}
	}
	result := uploadResult{Path: path, Size: len(content)}
	if !u.mayRepeatFiles {
		return u.storeFile(ctx, &result, content, slot.releaseSlot)
	}
	key := u.manifest.BuildFileKey(path, checksum.Compute(content))
	if first, isRepeated, err := u.firstItems.findItem(key); err != nil {
		return u.batch.StopOnError(err)
	} else if isRepeated {
		result.ID, result.IsResumed, result.isListed = first.id, true, true
		return u.recordUpload(result)
	}
	if err := u.storeFile(ctx, &result, content, slot.releaseSlot); err != nil || result.ID == (client.ID{}) {
		return err
	}
	return u.batch.StopOnError(u.firstItems.addItem(key, firstItem{id: result.ID}))
}

// storeFile completes and records result. It leaves the ID zero if it skips the file.
func (u *fileUploader) storeFile(ctx context.Context, result *uploadResult, content []byte, releaseSlot func()) (err error) {
	if u.manifest != nil {
		err = u.resumeFile(ctx, result, content, releaseSlot)
	}
	if u.SkipsDeleted && errors.Is(err, errcode.NotFound) {
		u.batch.output.PrintItemError(result.Path, errors.New("skipped, because its ID in the manifest is deleted or belongs to another cluster"))
		return nil
	}
	if err == nil && !result.IsResumed {
		result.ID, err = u.uploadContent(ctx, content, contenttype.Detect(content, mime.TypeByExtension(filepath.Ext(result.Path))))
	}
	if err == nil {
		err = u.recordUpload(*result)
	}
	if err == nil && u.manifest != nil && !result.isListed {
		err = u.batch.StopOnError(u.manifest.RecordContent(result.ID, content))
	}
	return err
}

// resumeFile completes result if the manifest has the file, and fails if the manifest may have it under another path.
func (u *fileUploader) resumeFile(ctx context.Context, result *uploadResult, content []byte, releaseSlot func()) error {
	contentChecksum := checksum.Compute(content)
	for line, err := range u.manifest.ListFileLines(result.Path, contentChecksum) {
		if err != nil {
			return u.batch.StopOnError(err)
		}
		releaseSlot()
		if size, err := u.getStoredSize(ctx, line); err != nil {
			return err
		} else if size == len(content) {
			result.ID, result.IsResumed, result.isListed = line.ID, true, true
			return nil
		}
	}
	err := u.claimLine(ctx, u.manifest.ListTruncatedLines(result.Path, contentChecksum), content, result)
	// Files that are named by two IDs are two photos, whatever their content.
	if err != nil || result.IsResumed || u.VerifiesNames || u.EqualFilesAreNew {
		return err
	}
	return u.checkNewContent(ctx, content, contentChecksum)
}

// checkNewContent fails if content is that of a line whose file is gone, or whose photo is deleted.
func (u *fileUploader) checkNewContent(ctx context.Context, content []byte, contentChecksum uint32) error {
	// The lines that pass are not checked again for an equal file, or many of them would take quadratic time.
	var checkedKey string
	for line, err := range u.manifest.ListChecksumLines(contentChecksum) {
		if err == nil && checkedKey == "" {
			var isChecked bool
			checkedKey = fmt.Sprintf("content %x", sha256.Sum256(content))
			if _, isChecked, err = u.firstItems.findItem(checkedKey); isChecked {
				return nil
			}
		}
		if err != nil {
			return u.batch.StopOnError(err)
		}
		if err := u.checkEqualLine(ctx, line, content); err != nil {
			return err
		}
	}
	if checkedKey == "" {
		return nil
	}
	return u.batch.StopOnError(u.firstItems.addItem(checkedKey, firstItem{}))
}

func (u *fileUploader) checkEqualLine(ctx context.Context, line manifest.Line, content []byte) (err error) {
	var isLost bool
	lineContent := manifest.ReadPhotoFile(line.Name)
	if bytes.Equal(lineContent, content) {
		_, err = requestPhoto(ctx, u.batch, line.ID, u.store.GetMetadata)
	} else if len(lineContent) > 0 && checksum.Compute(lineContent) == manifest.GetChecksum(line.ID) {
		return nil // The file of the line is still there, and has only the same checksum.
	} else if isLost, err = u.hasContent(ctx, line.ID, content); errors.Is(err, errcode.NotFound) {
		if isOther, lookupErr := u.manifest.HasOtherContent(line.ID, content); isOther || lookupErr != nil {
			return u.batch.StopOnError(lookupErr)
		}
	}
	switch {
	case errors.Is(err, errcode.NotFound):
		return errcode.InvalidArgument.Errorf("it has the checksum of %s of manifest line %d, whose photo is deleted or belongs to another cluster; to upload it, remove that line, or pass --equal-files=new",
			tsv.QuoteIfNeeded(line.Name), line.Number)
	case isLost:
		return errcode.InvalidArgument.Errorf(`it equals %s of manifest line %d, which no longer has that content; after a rename, run "bellstore manifest move OLD NEW", or else pass --equal-files=new`,
			tsv.QuoteIfNeeded(line.Name), line.Number)
	}
	return err
}
