package salvage

import (
	"context"
	"errors"
	"fmt"
	"mime"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/server/shardjob"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const maxConcurrentPhotoCount = 16

// savePhotos returns once every undeleted photo of export is either durable in a file or known to be lost.
func (s *Salvager) savePhotos(ctx context.Context, volume clustermap.VolumeID, export *shardjob.Export, found *Survivors) (*Result, error) {
	tombstones, directory := &found.Tombstones, filepath.Join(s.OutputDirectory, volume.String())
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	savedPaths, err := removeObsoleteFiles(directory, tombstones)
	if err != nil {
		return nil, err
	}
	ids := export.ListIDs()
	result := &Result{Volume: volume, Lost: []string{}, IsIncomplete: !export.IsComplete(), hasLostPhoto: map[int]bool{}, isListed: map[clustermap.Generation]bool{}}
	var mutex sync.Mutex
	err = parallel.RunUntilError(ctx, ids, maxConcurrentPhotoCount, func(ctx context.Context, id photoid.ID) (err error) {
		isDeleted := tombstones.IsGarbage(id)
		if !isDeleted {
			err = savePhoto(ctx, export, id, directory)
		}
		if errors.Is(err, shardjob.ErrNeedleLost) && isFileIntact(savedPaths[id], id) {
			err = nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, generation := range export.ListGenerations(id) {
			result.isListed[generation] = true
		}
		switch {
		case errors.Is(err, shardjob.ErrNeedleLost) && found.wasSavedEarlier(id, export.ListGenerations(id)):
			result.EarlierCount++
		case errors.Is(err, shardjob.ErrNeedleLost):
			result.Lost, result.hasLostPhoto[id.Key.ShardIndex()] = append(result.Lost, id.Redacted()), true
		case err != nil:
			return fmt.Errorf("save photo %s: %w", id.Redacted(), err)
		case isDeleted:
			result.DeletedCount++
		default:
			result.SavedCount++
		}
		s.OnProgress(int64(result.SavedCount+result.EarlierCount+result.DeletedCount+len(result.Lost)), int64(len(ids)))
		return nil
	})
	slices.Sort(result.Lost)
	for _, created := range []string{directory, s.OutputDirectory, filepath.Join(s.OutputDirectory, "..")} {
		err = errors.Join(err, vfs.OS.SyncDirectory(created))
	}
	return result, err
}

// removeObsoleteFiles removes the temporary files of a killed run, and the photos of an earlier run whose tombstones
// only the servers that have returned since hold. It returns the paths of the other photos.
func removeObsoleteFiles(directory string, tombstones *tombstone.Contents) (keptPaths map[photoid.ID]string, err error) {
	entries, err := os.ReadDir(directory)
	keptPaths = map[photoid.ID]string{}
	for _, entry := range entries {
		name, isTemporary := strings.CutPrefix(entry.Name(), ".")
		switch id, parseErr := photoid.Parse(name[:min(len(name), photoid.TextSize)]); {
		case parseErr != nil:
		case isTemporary || tombstones.IsGarbage(id):
			if err := os.Remove(filepath.Join(directory, entry.Name())); err != nil {
				return nil, fmt.Errorf("remove an obsolete file of photo %s: %w", id.Redacted(), errors.Unwrap(err)) // The path in err holds the cookie.
			}
		default:
			keptPaths[id] = filepath.Join(directory, entry.Name())
		}
	}
	return keptPaths, err
}

// isFileIntact reports whether filePath, which may be empty, holds the content of photo id.
func isFileIntact(filePath string, id photoid.ID) bool {
	content, err := os.ReadFile(filePath)
	return err == nil && checksum.Compute(content) == id.Checksum
}

func savePhoto(ctx context.Context, export *shardjob.Export, id photoid.ID, directory string) error {
	record, err := export.ReadRecord(ctx, id)
	if err != nil {
		return err
	}
	header, content, err := needle.Verify(id, record)
	if err != nil {
		return errors.Join(shardjob.ErrNeedleLost, err)
	}
	err = renameio.WriteFile(filepath.Join(directory, id.String()+chooseExtension(header.ContentType)), content, 0o600, renameio.WithTempDir(directory))
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return fmt.Errorf("write to %s: %w", directory, errno) // The path in err holds the cookie.
	}
	return err
}

// chooseExtension returns a file name extension from which "bellstore put" derives contentType, or "".
func chooseExtension(contentType string) string {
	mediaType, _, _ := mime.ParseMediaType(contentType)
	extensions, _ := mime.ExtensionsByType(mediaType)
	if len(extensions) == 0 {
		return ""
	}
	return extensions[max(0, slices.Index(extensions, "."+path.Base(mediaType)))]
}
