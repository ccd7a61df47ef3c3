package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"unicode/utf8"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/diskmap"
	"github.com/bellhaven-photos/bellstore/internal/bulk/manifest"
	"github.com/bellhaven-photos/bellstore/internal/bulk/tsv"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
)

// maxBufferedBytes bounds the contents in memory. A larger photo is uploaded alone.
const maxBufferedBytes = 128 << 20

// uploadResult is the JSON form of an upload. It has either Path or Key.
type uploadResult struct {
	ID   client.ID `json:"id"`
	Path string    `json:"path,omitempty"`
	Key  string    `json:"key,omitempty"`
	Size int       `json:"size"`
	// IsResumed is set if the ID comes from the manifest.
	IsResumed bool `json:"resumed,omitempty"`
	// isListed is set if the manifest has the ID with this path or key.
	isListed bool
}

func (r *uploadResult) getName() string { return cmp.Or(r.Path, r.Key) }

// uploader has what the uploads of files and of URLs share.
type uploader struct {
	store Store
	batch *Batch
	// manifest is nil if the run has none.
	manifest   *manifest.Manifest
	memory     *semaphore.Weighted
	firstItems firstItems
}

// runUploads calls startItems with an uploader, and waits for those items. manifestPath may be "".
// hasFirstItems is set if each item is added to firstItems.
func runUploads(ctx context.Context, config Config, manifestPath string, options manifest.Options, hasFirstItems bool, startItems func(*uploader)) (err error) {
	u, indexDirectory := &uploader{store: config.Store, memory: semaphore.NewWeighted(maxBufferedBytes)}, "."
	if manifestPath != "" {
		if u.manifest, err = manifest.Open(manifestPath, options); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, u.manifest.Close()) }()
		indexDirectory = u.manifest.GetDirectory()
	}
	var estimatedCount int64
	if hasFirstItems {
		estimatedCount = diskmap.MaxBucketCount
	} else if u.manifest != nil { // checkNewContent adds about one entry per line at most.
		estimatedCount = u.manifest.GetMaxLineCount()
	}
	if u.firstItems.results, err = diskmap.New(indexDirectory, estimatedCount); err != nil {
		return err
	}
	defer u.firstItems.results.Close()
	u.batch = StartBatch(ctx, config, "put")
	startItems(u)
	return u.batch.WaitForItems()
}

// uploadContent may repeat Store.Put, which has canceled the attempts that it abandoned.
func (u *uploader) uploadContent(ctx context.Context, content []byte, contentType string) (client.ID, error) {
	return retryRequest(u.batch, func() (client.ID, error) { return u.store.Put(ctx, content, contentType) })
}

// describeResumeFailure leaves a new upload to the user, because it would restore a photo that was deleted on purpose.
func describeResumeFailure(line manifest.Line, err error) error {
	location := fmt.Sprintf("line %d", line.Number)
	if line.Number == 0 {
		location = `its entry of "unconfirmed" in the manifest's .state file`
	}
	return fmt.Errorf("check the ID in the manifest: %w (if it was deleted or belongs to another cluster, remove %s to upload it again)", err, location)
}

// getStoredSize fails unless the photo of line exists.
func (u *uploader) getStoredSize(ctx context.Context, line manifest.Line) (int, error) {
	metadata, err := requestPhoto(ctx, u.batch, line.ID, u.store.GetMetadata)
	if err != nil {
		return 0, describeResumeFailure(line, err)
	}
	return metadata.Size, nil
}

func (u *uploader) hasContent(ctx context.Context, id client.ID, content []byte) (bool, error) {
	if manifest.GetChecksum(id) != checksum.Compute(content) {
		return false, nil
	}
	photo, err := requestPhoto(ctx, u.batch, id, u.store.Get)
	if err != nil {
		return false, err
	}
	defer photo.Release()
	return bytes.Equal(photo.Content, content), nil
}

// claimLine completes result from the first of lines whose photo has content, and whose ID no other name has claimed.
func (u *uploader) claimLine(ctx context.Context, lines []manifest.Line, content []byte, result *uploadResult) (err error) {
	for _, line := range lines {
		isMatch, err := u.hasContent(ctx, line.ID, content)
		if err != nil {
			return describeResumeFailure(line, err)
		}
		if isMatch {
			if result.IsResumed, err = u.manifest.ClaimID(line.ID, result.getName()); result.IsResumed || err != nil {
				result.ID = line.ID
				return u.batch.StopOnError(err)
			}
		}
	}
	return nil
}

func (u *uploader) recordUpload(result uploadResult) (err error) {
	line := manifest.FormatLine(result.ID, result.getName())
	if u.manifest != nil && !result.isListed {
		err = u.manifest.AppendLine(result.ID, result.getName())
	}
	if !utf8.ValidString(result.getName()) { // JSON would replace the invalid bytes.
		result.Path, result.Key = tsv.QuoteIfNeeded(result.Path), tsv.QuoteIfNeeded(result.Key)
	}
	if err = errors.Join(err, u.batch.output.PrintResult(result, line)); err != nil {
		// A photo whose ID is lost is an orphan, so no further upload may start.
		return u.batch.StopOnError(fmt.Errorf("record photo ID: %w", err))
	}
	return nil
}
