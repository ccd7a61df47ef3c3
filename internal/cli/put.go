package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

const (
	defaultPutConcurrency = 32
	maxPutConcurrency     = 1024
	// maxBufferedBytes bounds the file contents in memory. A larger file is uploaded alone.
	maxBufferedBytes = 128 << 20
)

// putResult is the JSON form of an uploaded file.
type putResult struct {
	ID   client.ID `json:"id"`
	Path string    `json:"path"`
	Size int       `json:"size"`
	// IsResumed is set if the ID comes from the manifest.
	IsResumed bool `json:"resumed,omitempty"`
	// isListed is set if the manifest has the ID with this path.
	isListed bool
}

// uploader is one run of the put command.
type uploader struct {
	putPhoto    func(ctx context.Context, content []byte, contentType string) (client.ID, error)
	getMetadata func(context.Context, client.ID) (client.Metadata, error)
	getPhoto    func(context.Context, client.ID) (*client.Photo, error)
	manifest    *manifest
	output      *printer

	batch  *batch
	memory *semaphore.Weighted
	// outputFiles are the files that this run writes. They are skipped if they lie in an uploaded directory.
	outputFiles []os.FileInfo
}

func newPutCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "put PATH...",
		Short: "Upload files and directories",
		Long: `Upload files and directories, and print one "ID<TAB>path" line per file.

A file that fails is reported on standard error, and the others continue.
With --manifest, repeating the command uploads only the files that are missing or changed.`,
		Example: "  bellstore put --manifest uploaded.tsv photos/",
		Args:    cobra.MinimumNArgs(1),
	}
	connection := addConnectionFlags(command.Flags(), defaultPhotoTimeout)
	manifestPath := command.Flags().String("manifest", "", "append each upload to this `file`, and skip the files that it lists")
	concurrency := command.Flags().Int("concurrency", defaultPutConcurrency, "number of parallel uploads")

	command.RunE = func(_ *cobra.Command, paths []string) error {
		if *concurrency < 1 || *concurrency > maxPutConcurrency {
			return errcode.InvalidArgument.Errorf("--concurrency is %d, but must be from 1 to %d", *concurrency, maxPutConcurrency)
		}
		store, err := connection.openPhotoClient(command.Context(), auth.ScopeWrite)
		if err != nil {
			return err
		}
		defer store.Close()
		u := &uploader{output: output}
		u.putPhoto = func(ctx context.Context, content []byte, contentType string) (client.ID, error) {
			return runRequest(ctx, connection, func(ctx context.Context) (client.ID, error) { return store.Put(ctx, content, contentType) })
		}
		u.getMetadata = func(ctx context.Context, id client.ID) (client.Metadata, error) {
			return runRequest(ctx, connection, func(ctx context.Context) (client.Metadata, error) { return store.GetMetadata(ctx, id) })
		}
		u.getPhoto = func(ctx context.Context, id client.ID) (*client.Photo, error) {
			return runRequest(ctx, connection, func(ctx context.Context) (*client.Photo, error) { return store.Get(ctx, id) })
		}
		if u.manifest, err = openManifest(*manifestPath); err != nil {
			return err
		}
		return errors.Join(u.uploadPaths(command.Context(), paths, *concurrency), u.manifest.Close())
	}
	return command
}

func (u *uploader) uploadPaths(ctx context.Context, paths []string, concurrency int) error {
	u.excludeOutput(u.output.stdout)
	u.excludeOutput(u.output.stderr)
	if u.manifest != nil {
		u.excludeOutput(u.manifest.file)
	}
	u.memory = semaphore.NewWeighted(maxBufferedBytes)
	u.batch = startBatch(ctx, u.output, "put", concurrency)
	if u.batch.progress != nil {
		go walkFiles(u.batch.stopContext, paths, func(string, error) { u.batch.totalCount.Add(1) })
	}
	walkFiles(u.batch.stopContext, paths, func(path string, listError error) {
		info, err := os.Stat(path)
		if err := cmp.Or(listError, err); err != nil {
			u.batch.recordResult(path, stripPath(err))
		} else if !slices.ContainsFunc(u.outputFiles, func(other os.FileInfo) bool { return os.SameFile(info, other) }) {
			u.batch.runItem(path, func(ctx context.Context) error { return u.uploadFile(ctx, path, info) })
		}
	})
	return u.batch.waitForItems()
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
	if err != nil {
		return stripPath(err)
	}
	result := putResult{Path: path, Size: len(content)}
	if err := u.resumeUpload(ctx, &result, content); err != nil {
		// A new upload is left to the user, because it would restore a photo that was deleted on purpose.
		return fmt.Errorf("check the ID in the manifest: %w (if it was deleted or belongs to another cluster, remove its line to upload the file)", err)
	}
	if !result.IsResumed {
		if result.ID, err = u.putPhoto(ctx, content, detectContentType(path, content)); err != nil {
			return err
		}
	}
	if err := u.recordUpload(result); err != nil {
		// A photo whose ID is lost can be neither read nor deleted, so no further upload may start.
		err = fmt.Errorf("record photo ID: %w", err)
		u.batch.stop(err)
		return err
	}
	return nil
}

// resumeUpload completes result if an earlier run has uploaded the file, from this path or before a rename.
func (u *uploader) resumeUpload(ctx context.Context, result *putResult, content []byte) (err error) {
	contentChecksum := checksum.Compute(content)
	if result.ID, result.isListed, err = u.manifest.findByPath(result.Path, contentChecksum); err != nil {
		return err
	}
	if result.IsResumed = result.isListed; result.isListed {
		_, err = u.getMetadata(ctx, result.ID)
		return err
	}
	result.ID, result.IsResumed, err = u.manifest.findRenamed(contentChecksum, func(id client.ID) (bool, error) {
		photo, err := u.getPhoto(ctx, id)
		if err != nil {
			return false, err
		}
		defer photo.Release()
		return bytes.Equal(photo.Content, content), nil
	})
	return err
}

func (u *uploader) recordUpload(result putResult) (err error) {
	line := formatManifestLine(result.ID, result.Path)
	if !result.isListed {
		err = u.manifest.appendLine(line)
	}
	if !utf8.ValidString(result.Path) { // JSON would replace the invalid bytes.
		result.Path = quoteIfNeeded(result.Path)
	}
	return errors.Join(err, u.output.printResult(result, line))
}

// detectContentType trusts an image signature first, because extensions are often wrong, and then the
// extension, because HEIC, AVIF and SVG have no signature that net/http knows.
func detectContentType(path string, content []byte) string {
	sniffedType := http.DetectContentType(content)
	if strings.HasPrefix(sniffedType, "image/") {
		return sniffedType
	}
	return cmp.Or(mime.TypeByExtension(filepath.Ext(path)), sniffedType)
}
