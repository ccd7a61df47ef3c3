package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"regexp"
	"strings"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/manifest"
	"github.com/bellhaven-photos/bellstore/internal/bulk/tsv"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// misplacedKeyPattern captures the text before the URL of a line that is indented, or has another separator than a tab.
var misplacedKeyPattern = regexp.MustCompile(`^[\s"]*(.+?)"?[\s,;]+"?https?://`)

// URLOptions are the options of UploadURLs.
type URLOptions struct {
	// ManifestPath is "" for a run without a manifest.
	ManifestPath string
	// IgnoredParameters are the names of query parameters that select no photo, beside the known signing parameters.
	IgnoredParameters []string
	// IsSourceImmutable states that a URL never gets other bytes, so that a recorded one needs no request.
	IsSourceImmutable bool
}

// urlLine is one "KEY<TAB>URL" line.
type urlLine struct {
	key       string
	location  *url.URL
	urlDigest string
	// text is the unparsed line.
	text string
}

// importer is one run of UploadURLs.
type importer struct {
	*uploader
	URLOptions
	downloader *downloader
}

// UploadURLs uploads the photos of the "KEY<TAB>URL" lines of input that the manifest lacks, and prints the ID of each key.
func UploadURLs(ctx context.Context, config Config, input io.Reader, options URLOptions) error {
	return runUploads(ctx, config, options.ManifestPath, manifest.Options{Kind: manifest.Keys}, true, func(u *uploader) {
		i := &importer{uploader: u, URLOptions: options, downloader: newDownloader(u.memory, config.Concurrency, config.Timeout)}
		context.AfterFunc(u.batch.StopContext, i.downloader.client.CloseIdleConnections)
		runItem := func(name, key string, process func(context.Context) error) {
			u.batch.RunItem(name, u.firstItems.serializeItem(u.batch.StopContext, key, process))
		}
		readItems(u.batch, input, parseURLLine, func(name string, line urlLine) {
			// A key may itself be a signed URL.
			keyPrefix, _, _ := strings.Cut(line.key, "?")
			runItem(fmt.Sprintf("%s (%s)", name, keyPrefix), line.key, func(ctx context.Context) error { return i.importLine(ctx, line) })
		}, func(row tsv.Row, err error) {
			key := findRejectedKey(row)
			runItem(row.GetItemName(), key, func(context.Context) error { return cmp.Or(i.recordRejectedKey(key), err) })
		})
	})
}

// parseURLLine ignores the columns after the URL.
func parseURLLine(row tsv.Row) (urlLine, error) {
	switch {
	case len(row.Cells) < 2:
		return urlLine{}, errcode.InvalidArgument.Errorf(`expected "KEY<TAB>URL", with a tab between the two`)
	case row.Cells[0] == "":
		return urlLine{}, errcode.InvalidArgument.Errorf("the first column is empty, expected a key")
	}
	location, err := parseSourceURL(row.Cells[1])
	if err != nil {
		return urlLine{}, err
	}
	return urlLine{key: row.ExactFirstCell, location: location, urlDigest: computeURLDigest(location), text: row.Text}, nil
}

// findRejectedKey returns the probable key of a rejected line. If it is wrong, a later line of the real key is
// stored, and resumeKey fails the corrected line.
func findRejectedKey(row tsv.Row) string {
	if match := misplacedKeyPattern.FindStringSubmatch(row.Text); match != nil && (len(row.Cells) < 2 || row.Cells[0] == "") {
		return match[1]
	}
	return row.ExactFirstCell
}

// recordRejectedKey fails the later lines of key if its first line was rejected.
func (i *importer) recordRejectedKey(key string) error {
	_, isRepeated, err := i.firstItems.findItem(key)
	if err == nil && !isRepeated {
		err = i.firstItems.addItem(key, firstItem{})
	}
	return i.batch.StopOnError(err)
}

func (i *importer) importLine(ctx context.Context, line urlLine) error {
	first, isRepeated, err := i.firstItems.findItem(line.key)
	if err != nil {
		return i.batch.StopOnError(err)
	}
	if isRepeated {
		return i.repeatKey(ctx, line, first)
	}
	result := uploadResult{Key: line.key}
	if i.manifest != nil {
		err = i.resumeKey(ctx, line, &result)
	}
	if err == nil && !result.IsResumed {
		err = i.transferPhoto(ctx, line, &result)
	}
	if err == nil {
		err, first = i.recordUpload(result), firstItem{result.ID, line.urlDigest}
	}
	return cmp.Or(i.batch.StopOnError(i.firstItems.addItem(line.key, first)), err)
}

// resumeKey completes result if the manifest has the key, and fails unless the URL still has that photo. It leaves a
// replacement to the user, because the application may already use the ID, and the URL may be the wrong one.
func (i *importer) resumeKey(ctx context.Context, line urlLine, result *uploadResult) error {
	recorded, found, err := i.manifest.FindKey(line.key)
	if !found {
		return i.batch.StopOnError(err)
	}
	source, err := i.manifest.FindSource(recorded.ID)
	if err != nil {
		return i.batch.StopOnError(err)
	}
	if result.Size, err = i.getStoredSize(ctx, recorded); err != nil {
		return err
	}
	isSameURL := isSameResource(source.URLDigest, line.urlDigest, i.IgnoredParameters)
	if !isSameURL || !i.IsSourceImmutable {
		var knownETag string
		if isSameURL {
			knownETag = source.ETag
		}
		isEqual, etag, err := i.compareSource(ctx, recorded.ID, line.location, knownETag)
		switch {
		case err != nil && isSameURL:
			return fmt.Errorf("check that the source is unchanged: %w (if it never overwrites a photo, pass --immutable-source)", err)
		case err != nil:
			return fmt.Errorf("compare the photo of a URL that is not the recorded one: %w (if only a signature has changed, see --ignore-url-parameters)", err)
		case !isEqual:
			return errcode.InvalidArgument.Errorf("the URL has another photo than %s of manifest line %d; correct the URL, or remove that line to upload this photo",
				recorded.ID.Redacted(), recorded.Number)
		}
		if source.URLDigest == "" { // The line may be that of a similar key with an equal photo.
			if isOwner, err := i.manifest.ClaimID(recorded.ID, line.key); !isOwner || err != nil {
				return i.batch.StopOnError(err)
			}
		}
		if !isSameURL || etag != source.ETag {
			i.recordSource(recorded.ID, line, etag)
		}
	}
	result.ID, result.IsResumed, result.isListed = recorded.ID, true, true
	return nil
}

// recordSource only stops the batch after an error, because the caller must still record id, or its photo would be an orphan.
func (i *importer) recordSource(id client.ID, line urlLine, etag string) {
	if i.manifest != nil {
		_ = i.batch.StopOnError(i.manifest.RecordSource(id, manifest.Source{URLDigest: line.urlDigest, ETag: etag}))
	}
}

// compareSource reports whether location has the bytes of the photo with id. knownETag, unless "", stands for those bytes.
func (i *importer) compareSource(ctx context.Context, id client.ID, location *url.URL, knownETag string) (isEqual bool, etag string, err error) {
	photo, err := i.downloader.downloadPhoto(i.batch.StopContext, location, knownETag)
	if errors.Is(err, errNotModified) {
		return true, knownETag, nil
	} else if err != nil {
		return false, "", err
	}
	defer i.memory.Release(photo.reservedBytes)
	isEqual, err = i.hasContent(ctx, id, photo.content)
	return isEqual, photo.etag, err
}

// transferPhoto downloads the photo of line and completes result. It uploads the photo unless a line of the manifest
// with the same bytes may have been written for this key.
func (i *importer) transferPhoto(ctx context.Context, line urlLine, result *uploadResult) error {
	photo, err := i.downloader.downloadPhoto(i.batch.StopContext, line.location, "")
	if err != nil {
		return err
	}
	defer i.memory.Release(photo.reservedBytes)
	result.Size = len(photo.content)
	if i.manifest != nil {
		candidates, err := i.listOtherSpellings(ctx, line)
		if err != nil {
			return err
		}
		candidates = append(candidates, i.manifest.ListTruncatedLines(line.key, checksum.Compute(photo.content))...)
		if err := i.claimLine(ctx, candidates, photo.content, result); err != nil {
			return err
		}
	}
	if !result.IsResumed {
		if result.ID, err = i.uploadContent(ctx, photo.content, photo.contentType); err != nil {
			return err
		}
	}
	i.recordSource(result.ID, line, photo.etag)
	return nil
}

// listOtherSpellings returns the lines that have the key of line as 9004693 read it, or as a spreadsheet quotes it, and
// that are not known to be of another URL. It fails if the photo of one is deleted, because its source may have changed since.
func (i *importer) listOtherSpellings(ctx context.Context, line urlLine) (candidates []manifest.Line, err error) {
	if !strings.ContainsAny(line.text, `"\`) {
		return nil, nil
	}
	cell, _, _ := strings.Cut(line.text, "\t")
	legacyKey := strings.TrimSpace(tsv.UnquoteIfNeeded(strings.TrimSpace(cell)))
	for _, name := range []string{legacyKey, tsv.UnquoteCell(`"` + strings.ReplaceAll(line.key, `"`, `""`) + `"`)} {
		candidate, found, err := i.manifest.FindKey(name)
		source, sourceErr := i.manifest.FindSource(candidate.ID)
		if err := errors.Join(err, sourceErr); err != nil {
			return nil, i.batch.StopOnError(err)
		}
		if found && (source.URLDigest == "" || name != legacyKey && isSameResource(source.URLDigest, line.urlDigest, i.IgnoredParameters)) {
			if _, err := i.getStoredSize(ctx, candidate); err != nil {
				return nil, err
			}
			candidates = append(candidates, candidate)
		}
	}
	return candidates, nil
}

// repeatKey prints the ID of the key's first line again, unless line has another photo.
func (i *importer) repeatKey(ctx context.Context, line urlLine, first firstItem) error {
	if first.id == (client.ID{}) {
		// A repeated command would print the ID of this line's photo for the first line too.
		return errcode.InvalidArgument.Errorf("an earlier line has the same key and has failed")
	}
	if !isSameResource(first.urlDigest, line.urlDigest, i.IgnoredParameters) {
		if isEqual, _, err := i.compareSource(ctx, first.id, line.location, ""); err != nil {
			return err
		} else if !isEqual {
			return errcode.InvalidArgument.Errorf("an earlier line has the same key and another photo")
		}
	}
	metadata, err := requestPhoto(ctx, i.batch, first.id, i.store.GetMetadata)
	if err != nil {
		return err
	}
	return i.recordUpload(uploadResult{ID: first.id, Key: line.key, Size: metadata.Size, IsResumed: true, isListed: true})
}
