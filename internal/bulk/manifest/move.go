package manifest

import (
	"bufio"
	"errors"
	"os"
	"path/filepath"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/tsv"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// MoveResult counts the lines whose path was the old path or below it.
type MoveResult struct {
	MovedCount int `json:"moved"`
	// KeptCount lines have no file with their content at the new path, or one that has a line already.
	KeptCount int `json:"kept"`
}

// MovePaths records in the manifest at path that the file or directory oldPath is now newPath.
//
// A line moves only to a file with its content. So a mistyped path changes nothing, and a later file at oldPath keeps its line.
func MovePaths(path, baseDirectory, oldPath, newPath string) (result MoveResult, err error) {
	for _, requiredPath := range []string{path, newPath} {
		if _, err := os.Stat(requiredPath); err != nil {
			return result, errcode.InvalidArgument.Errorf("%s: %v", tsv.QuoteIfNeeded(requiredPath), errors.Unwrap(err))
		}
	}
	m, err := Open(path, Options{Kind: Paths, BaseDirectory: baseDirectory, isMove: true})
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, m.closeFiles()) }()
	resolve := m.resolver.resolveFile
	if isDirectory(newPath) {
		resolve = m.resolver.resolveDirectory
	}
	oldPath, newPath = resolve(oldPath), resolve(newPath)
	var matchCount int
	result.MovedCount, err = m.rewritePaths(m.path, func(line Line) (string, error) {
		relativePath, isBelow := cutDirectory(m.resolveLine(line), oldPath)
		if !isBelow {
			return "", nil
		}
		matchCount++
		target, contentChecksum := filepath.Join(newPath, relativePath), GetChecksum(line.ID)
		for _, err := range m.ListFileLines(target, contentChecksum) {
			return "", err
		}
		if !HasChecksum(target, contentChecksum) {
			return "", nil
		}
		return m.resolver.resolveFile(target), nil
	})
	result.KeptCount = matchCount - result.MovedCount
	switch {
	case err != nil || result.MovedCount > 0:
		return result, err
	case matchCount == 0:
		return result, errcode.InvalidArgument.Errorf("no line of the manifest has the path %s or one below it", tsv.QuoteIfNeeded(oldPath))
	}
	return result, errcode.InvalidArgument.Errorf("no line has moved, because %s lacks the files of %s, or they have lines already",
		tsv.QuoteIfNeeded(newPath), tsv.QuoteIfNeeded(oldPath))
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// rewritePaths writes a copy of the manifest to outputPath, atomically and durably, unless no line changes.
// getPath returns the new resolved path of a line, or "" to keep the line. Further columns and line ends stay.
func (m *Manifest) rewritePaths(outputPath string, getPath func(Line) (string, error)) (changedCount int, err error) {
	info, err := m.file.Stat()
	if err != nil || info.Size() == 0 {
		return 0, err
	}
	file, err := os.OpenFile(m.path+rewrittenSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	writer := bufio.NewWriter(file)
	err = m.scanLines(func(line Line, text string) error {
		if line.ID != (client.ID{}) && line.Name != "" {
			path, err := getPath(line)
			if err != nil {
				return err
			}
			if name := m.getRelativePath(path); path != "" && name != line.Name {
				changedCount++
				text = FormatLine(line.ID, name) + line.suffix
			}
		}
		_, err := writer.WriteString(text)
		return err
	})
	if err == nil && changedCount > 0 {
		err = errors.Join(writer.Flush(), file.Chmod(info.Mode().Perm()), file.Sync())
	}
	if err != nil || changedCount == 0 {
		return 0, errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), outputPath); err != nil {
		return 0, err
	}
	return changedCount, vfs.OS.SyncDirectory(m.directory)
}
