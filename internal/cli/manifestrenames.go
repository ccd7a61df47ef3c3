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

// buildSuffixKey takes "" as the identity for a key that every file with contentChecksum has.
func buildSuffixKey(contentChecksum uint32, identity, suffix string) string {
	return fmt.Sprint(contentChecksum, ":", identity, "/", suffix)
}

// equalFilePolicy is the value of --equal-files. It applies to a file that has the content of a lost file, but not its
// recorded identity. A move to another file system gives such a file, and so does a copy whose original is elsewhere.
type equalFilePolicy string

const (
	equalFilesFail     equalFilePolicy = "fail"
	equalFilesAreMoved equalFilePolicy = "moved"
	equalFilesAreNew   equalFilePolicy = "new"
)

// renameQuery describes a file that no line names.
type renameQuery struct {
	path            string
	contentChecksum uint32
	// identity is the result of readFileIdentity.
	identity string
	policy   equalFilePolicy
	// mayDefer is set until every file of the run has had the chance to take its own line.
	mayDefer bool
	// isEqual compares the file with the photo of a line, because a checksum does not identify a file among millions.
	isEqual func(manifestLine) (bool, error)
}

// findRenamed returns the ID that the file of query had under another path.
func (m *manifest) findRenamed(query renameQuery) (id client.ID, found bool, err error) {
	if m == nil {
		return id, false, nil
	}
	query.path = m.resolvePath(joinPath(m.workingDirectory, query.path))
	if id, found, err = m.findLostLine(query); found || err != nil || query.policy == equalFilesAreNew {
		return id, found, err
	}
	query.identity = ""
	return m.findLostLine(query)
}

// findLostLine returns the ID of a line whose path no longer has its content, whose photo passes query.isEqual, and
// which has query.identity, unless that is "". The longest common suffix with query.path decides among such lines.
// Each line is returned at most once. It fails if two lines tie, if only lines whose files may still exist match, or
// if neither the identity nor query.policy says that the file has moved.
func (m *manifest) findLostLine(query renameQuery) (id client.ID, found bool, err error) {
	var unresolved error
	for _, suffix := range listPathSuffixes(query.path) {
		var match manifestLine
		var matchLocation *lineRange
		_, err = m.bySuffix.searchLines(buildSuffixKey(query.contentChecksum, query.identity, suffix), func(location lineRange) (lineVerdict, error) {
			line, isAvailable, err := m.readAvailableLine(location)
			if err != nil || !isAvailable {
				return lineVerdict{removesLine: true}, err
			}
			isLost, ambiguity := m.hasLostFile(line)
			if !isLost && ambiguity == nil {
				return lineVerdict{removesLine: true}, nil
			}
			if query.identity == "" && query.mayDefer {
				return lineVerdict{}, errDeferred
			}
			if isReserved, err := m.hasCloserFile(line, query, suffix); err != nil || isReserved && isLost {
				return lineVerdict{removesLine: true}, err
			}
			isMatch, err := query.isEqual(line)
			switch {
			case err != nil || !isMatch:
			case ambiguity != nil:
				unresolved = fmt.Errorf("cannot tell whether this file is %s of the manifest or a copy of it: %w", quoteIfNeeded(line.name), ambiguity)
			case query.identity == "" && query.policy != equalFilesAreMoved:
				err = errcode.InvalidArgument.Errorf("cannot tell whether this file is %s of the manifest, which is gone, or a copy of it; repeat with --equal-files=%s to keep its ID, or with --equal-files=%s to upload it",
					quoteIfNeeded(line.name), equalFilesAreMoved, equalFilesAreNew)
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

// readAvailableLine also reports whether the line is current, and no renamed file has taken it.
func (m *manifest) readAvailableLine(location lineRange) (line manifestLine, isAvailable bool, err error) {
	if line, isAvailable, err = m.readCurrentLine(location); err == nil && isAvailable {
		isAvailable, err = m.findUnassigned(line.id, location, false)
	}
	return line, isAvailable, err
}

// findUnassigned reports whether no renamed file has taken the line. With removesLine, the caller takes it.
func (m *manifest) findUnassigned(id client.ID, location lineRange, removesLine bool) (bool, error) {
	return m.unassigned.searchLines(id.String(), func(other lineRange) (lineVerdict, error) {
		return lineVerdict{isMatch: other == location, removesLine: removesLine && other == location}, nil
	})
}

// hasCloserFile reports whether a directory above query.path has an unlisted file of this run that matches line as query
// does, under a longer suffix of the line's path than commonSuffix. The line's ID then belongs to that file.
func (m *manifest) hasCloserFile(line manifestLine, query renameQuery, commonSuffix string) (bool, error) {
	for _, suffix := range listPathSuffixes(line.name) {
		for directory := query.path; len(suffix) > len(commonSuffix) && directory != filepath.Dir(directory); {
			directory = filepath.Dir(directory)
			other := filepath.Join(directory, suffix)
			if m.isUnderRoot(other) && (query.identity == "" || hasIdentity(other, query.identity)) && hasChecksum(other, line.fields.Checksum) {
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
