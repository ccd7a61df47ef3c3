package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const urlDigestSize = 2 * sha256.Size

// misplacedKeyPattern captures the text before the URL of a line that is indented, or has another separator than a tab.
var misplacedKeyPattern = regexp.MustCompile(`^[\s"]*(.+?)"?[\s,;]+"?https?://`)

// urlLine is one "KEY<TAB>URL" line.
type urlLine struct {
	key string
	// legacyKey is the result of parseLegacyKey.
	legacyKey string
	location  *url.URL
	// urlDigest identifies the URL in files, without revealing its signature.
	urlDigest string
	// mayBeTruncated is set if the input ends with the URL.
	mayBeTruncated bool
}

// importer is one run of "put --from-urls".
type importer struct {
	*uploader
	source   *downloader
	keys     *importedKeys
	renewals renewalDetector
}

// uploadURLFile uploads the "KEY<TAB>URL" lines of the file at path, or of standardInput.
func (u *uploader) uploadURLFile(ctx context.Context, path string, standardInput io.Reader, concurrency int) error {
	if removed := u.manifest.getRemovedLine(); removed.id != (client.ID{}) {
		u.output.printError(fmt.Errorf("the manifest's last line, for photo %s, had no line end and was removed; it returns if its key's URL has that photo", removed.id.Redacted()))
	}
	input := standardInput
	if path != standardInputArgument {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		input = file
	}
	indexDirectory := "."
	if u.manifest != nil {
		indexDirectory = filepath.Dir(u.manifest.path)
	}
	keys, err := newImportedKeys(indexDirectory)
	if err != nil {
		return err
	}
	defer keys.Close()
	u.startUploads(ctx, concurrency)
	run := &importer{uploader: u, source: newDownloader(u.memory, concurrency, u.timeout), keys: keys}
	run.renewals.equalCounts = map[urlChange]int{}
	defer run.source.client.CloseIdleConnections()
	readItems(u.batch, input, parseURLLine, func(name string, line urlLine) {
		// A key may itself be a signed URL.
		keyPrefix, _, _ := strings.Cut(line.key, "?")
		u.batch.runItem(fmt.Sprintf("%s (%s)", name, keyPrefix), keys.serializeItem(u.batch.stopContext, line.key, func(ctx context.Context) error {
			return run.importLine(ctx, line)
		}))
	}, func(line inputLine, err error) {
		key := findRejectedKey(line)
		u.batch.runItem(line.getItemName(), keys.serializeItem(u.batch.stopContext, key, func(context.Context) error {
			return cmp.Or(run.recordRejectedKey(key), err)
		}))
	})
	return u.batch.waitForItems()
}

// parseURLLine ignores the columns after the URL.
func parseURLLine(line inputLine) (urlLine, error) {
	switch {
	case len(line.cells) < 2:
		return urlLine{}, errcode.InvalidArgument.Errorf(`expected "KEY<TAB>URL", with a tab between the two`)
	case line.cells[0] == "":
		return urlLine{}, errcode.InvalidArgument.Errorf("the first column is empty, expected a key")
	}
	location, err := parseSourceURL(line.cells[1])
	return urlLine{
		key: line.exactFirstCell, legacyKey: parseLegacyKey(line.text), location: location,
		urlDigest:      fmt.Sprintf("%x", sha256.Sum256([]byte(line.cells[1]))),
		mayBeTruncated: line.isUnterminated && len(line.cells) == 2,
	}, err
}

// findRejectedKey returns the probable key of a rejected line. If it is wrong, a later line of the real key is
// stored, and checkResource fails the corrected line.
func findRejectedKey(line inputLine) string {
	if match := misplacedKeyPattern.FindStringSubmatch(line.text); match != nil && (len(line.cells) < 2 || line.cells[0] == "") {
		return match[1]
	}
	return line.exactFirstCell
}

// recordRejectedKey fails the later lines of key if its first line was rejected.
func (i *importer) recordRejectedKey(key string) error {
	_, isRepeated, err := i.keys.findKey(key)
	if err == nil && !isRepeated {
		err = i.keys.addKey(key, importedKey{})
	}
	return i.batch.stopOnError(err)
}

func (i *importer) importLine(ctx context.Context, line urlLine) error {
	first, isRepeated, err := i.keys.findKey(line.key)
	if err != nil {
		return i.batch.stopOnError(err)
	}
	if isRepeated {
		return i.repeatKey(ctx, line, first)
	}
	result := putResult{Key: line.key}
	if err = i.importKey(ctx, line, &result); err != nil {
		result.ID = client.ID{}
	}
	return cmp.Or(i.batch.stopOnError(i.keys.addKey(line.key, importedKey{result.ID, line.urlDigest})), err)
}

// importKey completes and records result for the first line of a key.
func (i *importer) importKey(ctx context.Context, line urlLine, result *putResult) error {
	listedID, err := i.manifest.findKeyID(line.key)
	if err != nil {
		return describeResumeFailure(err)
	}
	isListed := listedID != client.ID{}
	result.ID, result.isListed = listedID, isListed
	if i.manifest.needsSource(line.key) {
		result.source = line.key
	}
	resourceDigest := computeResourceDigest(line.location)
	unconfirmed, isUnconfirmed := i.manifest.findUnconfirmed(line.key, result.ID)
	if isListed && (!isUnconfirmed || unconfirmed.URLDigest == line.urlDigest) {
		if err := i.resumeByID(ctx, result); err != nil {
			return describeResumeFailure(err)
		}
		if err := i.checkResource(ctx, listedID, line.location, resourceDigest); err != nil {
			return err
		}
	} else if err := i.transferPhoto(ctx, line, unconfirmed.ID, result); err != nil {
		return err
	}
	// The ID is recorded also after an error of recordResource, or its photo would be an orphan.
	resourceErr := i.manifest.recordResource(result.ID, resourceDigest)
	if err := cmp.Or(i.recordUpload(*result), i.batch.stopOnError(resourceErr)); err != nil {
		return err
	}
	if isUnconfirmed && result.ID == unconfirmed.ID && !line.mayBeTruncated {
		return i.batch.stopOnError(i.manifest.removeUnconfirmed(unconfirmed))
	}
	return nil
}

// checkResource fails unless location is the resource from which the photo with id came, has the same bytes, or is a renewal.
// It leaves a replacement to the user, because the application may already use id, and location may be the wrong one.
func (i *importer) checkResource(ctx context.Context, id client.ID, location *url.URL, resourceDigest string) error {
	// Earlier releases recorded no digest.
	recordedDigest, err := i.manifest.urls.findSource(id)
	if err != nil || recordedDigest == "" || recordedDigest == resourceDigest {
		return i.batch.stopOnError(err)
	}
	change := urlChange{location.Host, listChangedParameters(recordedDigest, resourceDigest)}
	if i.renewals.isRenewal(change) {
		return nil
	}
	isEqual, err := i.compareSource(ctx, id, location)
	if err != nil {
		return fmt.Errorf("the key's URL has changed, and its photo could not be compared: %w (if no key's photo has changed, remove %s to skip the comparison)",
			err, quoteIfNeeded(i.manifest.getURLTablePath()))
	}
	i.renewals.recordComparison(change, isEqual)
	if !isEqual {
		return errcode.InvalidArgument.Errorf("the key's URL has changed, and has another photo than %s of the manifest; correct the URL, or remove the key's line from the manifest to upload that photo", id.Redacted())
	}
	return nil
}

// compareSource downloads location, and reports whether it has the bytes of the photo with id.
func (i *importer) compareSource(ctx context.Context, id client.ID, location *url.URL) (bool, error) {
	photo, err := i.source.downloadPhoto(i.batch.stopContext, location)
	if err != nil {
		return false, err
	}
	defer i.memory.Release(photo.reservedBytes)
	return i.hasContent(ctx, id, photo.content)
}

// claimCandidate completes result from the first of candidates whose photo has content, and whose ID no other key has.
// It fails if a candidate's photo is deleted and none matches, because the source of that photo may have changed.
func (i *importer) claimCandidate(ctx context.Context, candidates []manifestLine, content []byte, result *putResult) error {
	for _, candidate := range candidates {
		isMatch, err := i.hasContent(ctx, candidate.id, content)
		if isMatch {
			isMatch, err = i.manifest.sources.claimID(candidate.id, result.Key)
		}
		if err != nil {
			return describeResumeFailure(err)
		}
		if isMatch {
			lastID, found, err := i.manifest.findByName(result.Key, 0, "")
			result.ID, result.IsResumed, result.isListed = candidate.id, true, found && lastID == candidate.id
			return err
		}
	}
	for _, candidate := range candidates {
		if err := i.resumeByID(ctx, &putResult{ID: candidate.id}); err != nil {
			return describeResumeFailure(err)
		}
	}
	return nil
}

// describeUnverifiedKey adds the remedies to the reason why the manifest's line for a key is not confirmed.
func (i *importer) describeUnverifiedKey(err error) error {
	if i.manifest.state.HasExactKeys {
		return fmt.Errorf("verify the key's line in the manifest: %w (remove that line to upload the photo)", err)
	}
	return fmt.Errorf(`verify the key's line in the manifest: %w (remove that line to upload the photo or, if no input had a quoted key with an outer space, a quote or a backslash, set "exact_keys": true in %s)`,
		err, quoteIfNeeded(i.manifest.getStatePath()))
}

// transferPhoto downloads the photo of line and completes result. It uploads the photo unless a candidate line or
// unconfirmedID, which may be zero, has the same bytes.
func (i *importer) transferPhoto(ctx context.Context, line urlLine, unconfirmedID client.ID, result *putResult) (err error) {
	var candidates []manifestLine
	if !result.isListed {
		if candidates, err = i.manifest.listCandidateLines(line.key, line.legacyKey); err != nil {
			return describeResumeFailure(err)
		}
	}
	hasOwnLine := len(candidates) > 0 && candidates[0].name == line.key
	photo, err := i.source.downloadPhoto(i.batch.stopContext, line.location)
	if err != nil && hasOwnLine {
		return i.describeUnverifiedKey(err)
	} else if err != nil {
		return err
	}
	defer i.memory.Release(photo.reservedBytes)
	result.ID, result.Size = unconfirmedID, len(photo.content)
	if err := i.claimCandidate(ctx, candidates, photo.content, result); err != nil || result.IsResumed {
		return err
	}
	if unconfirmedID != (client.ID{}) {
		if result.IsResumed, err = i.hasContent(ctx, unconfirmedID, photo.content); err != nil {
			return fmt.Errorf("%s: %w", quoteIfNeeded(i.manifest.getStatePath()), describeResumeFailure(err))
		}
	}
	if !result.IsResumed && hasOwnLine {
		// Another key may have claimed the line meanwhile.
		if source, err := i.manifest.sources.findSource(candidates[0].id); err != nil || source == "" {
			return i.describeUnverifiedKey(cmp.Or(err, errcode.InvalidArgument.Errorf("it has another photo, so the source has changed or the line is that of a similar key")))
		}
	}
	if !result.IsResumed {
		if result.ID, err = i.uploadContent(ctx, photo.content, photo.contentType); err != nil {
			return err
		}
		if result.isListed {
			i.output.printError(fmt.Errorf("photo %s replaces %s, which came from an input line that was truncated", result.ID.Redacted(), unconfirmedID.Redacted()))
		}
		result.isListed = false
	}
	if !line.mayBeTruncated {
		return nil
	}
	return i.batch.stopOnError(i.manifest.addUnconfirmed(unconfirmedLine{result.ID, quotedText(line.key), line.urlDigest}))
}

// repeatKey prints the ID of the key's first line again, unless line has another photo.
func (i *importer) repeatKey(ctx context.Context, line urlLine, first importedKey) error {
	if first.id == (client.ID{}) {
		// A repeated command would print the ID of this line's photo for the first line too.
		return errcode.InvalidArgument.Errorf("an earlier line has the same key and has failed")
	}
	if line.urlDigest != first.urlDigest {
		if isEqual, err := i.compareSource(ctx, first.id, line.location); err != nil {
			return err
		} else if !isEqual {
			return errcode.InvalidArgument.Errorf("an earlier line has the same key and another photo")
		}
	}
	result := putResult{ID: first.id, Key: line.key, isListed: true}
	if err := i.resumeByID(ctx, &result); err != nil {
		return err
	}
	return i.recordUpload(result)
}
