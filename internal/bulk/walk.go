package bulk

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// directoryChunkLength is the number of entries of one directory that are in memory.
const directoryChunkLength = 1024

// entryFilter selects entries of a walk. depth is 0 for a root.
type entryFilter func(path string, depth int, isDirectory bool) bool

// walkFiles calls visit for everything below roots that is not a directory, and with an error for each
// directory that cannot be listed, until ctx ends. A symbolic link to a directory is followed only if it
// is a root, which rules out cycles.
func walkFiles(ctx context.Context, roots []string, isExcluded entryFilter, visit func(path string, err error)) {
	for _, root := range roots {
		info, err := os.Stat(root)
		walkEntry(ctx, root, 0, err == nil && info.IsDir(), isExcluded, visit)
	}
}

// walkEntry keeps the caller's spelling of the root. filepath.WalkDir cleans it, which changes the meaning
// of ".." after a symbolic link.
func walkEntry(ctx context.Context, path string, depth int, isDirectory bool, isExcluded entryFilter, visit func(path string, err error)) {
	if ctx.Err() != nil || isExcluded(path, depth, isDirectory) {
		return
	}
	if !isDirectory {
		visit(path, nil)
		return
	}
	directory, err := os.Open(path)
	if err != nil {
		visit(path, err)
		return
	}
	defer directory.Close()
	prefix := strings.TrimRight(path, string(filepath.Separator)) + string(filepath.Separator)
	for err == nil && ctx.Err() == nil {
		var entries []os.DirEntry
		entries, err = directory.ReadDir(directoryChunkLength)
		for _, entry := range entries {
			walkEntry(ctx, prefix+entry.Name(), depth+1, entry.IsDir(), isExcluded, visit)
		}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		visit(path, err)
	}
}

// StripPath removes the unquoted file name from a file system error. The caller names the file.
func StripPath(err error) error {
	if pathError, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return pathError.Err
	}
	return err
}
