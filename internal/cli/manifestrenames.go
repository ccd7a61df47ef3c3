package cli

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// listPathSuffixes returns the suffixes of whole components, longest first. The last is "".
func listPathSuffixes(path string) (suffixes []string) {
	for suffix := strings.TrimPrefix(filepath.Clean(path), "/"); suffix != ""; _, suffix, _ = strings.Cut(suffix, "/") {
		suffixes = append(suffixes, suffix)
	}
	return append(suffixes, "")
}

func buildSuffixKey(contentChecksum uint32, suffix string) string {
	return fmt.Sprint(contentChecksum, ":", suffix)
}

// findRenamed returns the ID of a line whose path no longer has its content, and whose photo passes isEqual.
// A checksum alone does not identify a file among millions. The longest common suffix with path decides among
// equal files. Each line is returned at most once. It fails if two lines tie, or if only lines whose files may still
// exist pass isEqual.
func (m *manifest) findRenamed(path string, contentChecksum uint32, isEqual func(manifestLine) (bool, error)) (id client.ID, found bool, err error) {
	if m == nil {
		return id, false, nil
	}
	path = m.resolvePath(joinPath(m.workingDirectory, path))
	var unresolved error
	for _, suffix := range listPathSuffixes(path) {
		var match manifestLine
		var matchLocation *lineRange
		_, err = m.bySuffix.searchLines(buildSuffixKey(contentChecksum, suffix), func(location lineRange) (lineVerdict, error) {
			line, isAvailable, err := m.readCurrentLine(location)
			if err == nil && isAvailable {
				isAvailable, err = m.findUnassigned(line.id, location, false)
			}
			if err != nil || !isAvailable {
				return lineVerdict{removesLine: true}, err
			}
			isLost, ambiguity := m.hasLostFile(line)
			if !isLost && ambiguity == nil {
				return lineVerdict{removesLine: true}, nil
			}
			if isReserved, err := m.hasCloserFile(line, path, suffix); err != nil || isReserved && isLost {
				return lineVerdict{removesLine: true}, err
			}
			isMatch, err := isEqual(line)
			switch {
			case err != nil || !isMatch:
			case ambiguity != nil:
				unresolved = fmt.Errorf("cannot tell whether this file is %s of the manifest or a copy of it: %w", quoteIfNeeded(line.name), ambiguity)
			case matchLocation != nil:
				err = errcode.InvalidArgument.Errorf("cannot tell whether this file was %s or %s of the manifest, which were equal; write its path into its line or, if it is new, remove those lines",
					quoteIfNeeded(line.name), quoteIfNeeded(match.name))
			default:
				match, matchLocation = line, &location
			}
			// Lines without a path are interchangeable.
			return lineVerdict{isMatch: matchLocation != nil && match.name == ""}, err
		})
		if err == nil && matchLocation != nil {
			found, err = m.findUnassigned(match.id, *matchLocation, true)
		}
		if found || err != nil {
			return match.id, found, err
		}
	}
	return id, false, unresolved
}

// findUnassigned reports whether no renamed file has taken the line. With removesLine, the caller takes it.
func (m *manifest) findUnassigned(id client.ID, location lineRange, removesLine bool) (bool, error) {
	return m.unassigned.searchLines(id.String(), func(other lineRange) (lineVerdict, error) {
		return lineVerdict{isMatch: other == location, removesLine: removesLine && other == location}, nil
	})
}

// hasCloserFile reports whether a directory above path has an unlisted file of this run with the content of line, under
// a longer suffix of the line's path than commonSuffix. The line's ID then belongs to that file.
func (m *manifest) hasCloserFile(line manifestLine, path, commonSuffix string) (bool, error) {
	for _, suffix := range listPathSuffixes(line.name) {
		for directory := path; len(suffix) > len(commonSuffix) && directory != filepath.Dir(directory); {
			directory = filepath.Dir(directory)
			if other := filepath.Join(directory, suffix); m.isUnderRoot(other) && hasChecksum(other, line.fields.Checksum) {
				if _, isListed, err := m.findByName(other, line.fields.Checksum); err != nil || !isListed {
					return err == nil, err
				}
			}
		}
	}
	return false, nil
}

func (m *manifest) isUnderRoot(path string) bool {
	for !m.roots[path] && path != filepath.Dir(path) {
		path = filepath.Dir(path)
	}
	return m.roots[path]
}
