package cli

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// uploadURLFile uploads the "KEY<TAB>URL" lines of the file at path, or of standardInput.
func (u *uploader) uploadURLFile(ctx context.Context, path string, standardInput io.Reader, concurrency int) error {
	input := standardInput
	if path != standardInputArgument {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		input = file
	}
	if removed := u.manifest.getRemovedLine(); removed.name != "" {
		u.output.printError(fmt.Errorf("the manifest's last line, for photo %s, had no line end and was removed; it returns if its key's URL has that photo", removed.id.Redacted()))
	}
	u.startUploads(ctx, concurrency)
	source := newDownloader(u.memory, concurrency, u.timeout)
	defer source.client.CloseIdleConnections()
	u.batch.readLines(input, func(line inputLine) {
		key, location, err := parseURLLine(line)
		if err != nil {
			u.batch.recordResult(line.getItemName(), err)
			return
		}
		// A key may itself be a signed URL.
		keyPrefix, _, _ := strings.Cut(key, "?")
		u.batch.runItem(fmt.Sprintf("%s (%s)", line.getItemName(), keyPrefix), func(ctx context.Context) error {
			return u.uploadURL(ctx, source, key, location)
		})
	})
	return u.batch.waitForItems()
}

// parseURLLine ignores the columns after the URL.
func parseURLLine(line inputLine) (key string, location *url.URL, err error) {
	if key = strings.TrimSpace(line.cells[0]); key == "" || len(line.cells) < 2 {
		return "", nil, errcode.InvalidArgument.Errorf(`expected "KEY<TAB>URL", with a tab between the two`)
	}
	location, err = parseSourceURL(line.cells[1])
	return key, location, err
}

func (u *uploader) uploadURL(ctx context.Context, source *downloader, key string, location *url.URL) (err error) {
	result := putResult{Key: key}
	if err := u.resumeByName(ctx, &result, 0); err != nil {
		return describeResumeFailure(err)
	}
	if !result.IsResumed {
		photo, err := source.downloadPhoto(u.batch.stopContext, location)
		if err != nil {
			return err
		}
		defer u.memory.Release(photo.reservedBytes)
		result.Size = len(photo.content)
		if removed := u.manifest.getRemovedLine(); removed.name == key {
			result.ID = removed.id
			if result.IsResumed, err = u.hasContent(ctx, removed.id, photo.content); err != nil {
				return describeResumeFailure(err)
			}
		}
		if !result.IsResumed {
			if result.ID, err = u.uploadContent(ctx, photo.content, photo.contentType); err != nil {
				return err
			}
		}
	}
	return u.recordUpload(result)
}
