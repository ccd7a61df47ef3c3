package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// The rank of a match between a file and a line is one of these, plus the number of components in the common suffix
// of their paths, which is below 4096. The files of a run take their lines in the order of descending rank.
const (
	// contentRank is that of a file that only has the content of a lost file.
	contentRank = iota << 16
	// replacementRank is that of a file with the path and the content of a line, but not its recorded identity.
	replacementRank
	// identityRank is that of a file with the content and the recorded identity of a line.
	identityRank
	// conflictRank is that of a file with the path of one line and the recorded identity of another.
	conflictRank
	// walkRank exceeds the rank of every match.
	walkRank
)

// matchKey is a key in manifest.bySuffix.
type matchKey struct {
	text string
	rank int
}

// listMatchKeys returns a key for each suffix of whole components, from the longest to "". It takes "" as the identity
// for the keys that every file with contentChecksum has.
func listMatchKeys(contentChecksum uint32, identity, path string) (keys []matchKey) {
	prefix, rank := fmt.Sprint(contentChecksum, ":", identity, "/"), contentRank
	if identity != "" {
		rank = identityRank
	}
	for suffix := strings.TrimPrefix(filepath.Clean(path), "/"); suffix != ""; _, suffix, _ = strings.Cut(suffix, "/") {
		keys = append(keys, matchKey{prefix + suffix, rank + 1 + strings.Count(suffix, "/")})
	}
	return append(keys, matchKey{prefix, rank})
}

// listLineKeys returns the keys of line in the order of descending rank.
func (m *manifest) listLineKeys(line manifestLine) (keys []matchKey, err error) {
	identity, err := m.sources.findSource(line.id)
	if identity != "" {
		keys = listMatchKeys(line.fields.Checksum, identity, line.name)
	}
	return append(keys, listMatchKeys(line.fields.Checksum, "", line.name)...), err
}

// equalFilePolicy is the value of --equal-files. It applies to a file that has the content of a lost file, but not its
// recorded identity. A move to another file system gives such a file, and so does a copy whose original is elsewhere.
type equalFilePolicy string

const (
	equalFilesFail     equalFilePolicy = "fail"
	equalFilesAreMoved equalFilePolicy = "moved"
	equalFilesAreNew   equalFilePolicy = "new"
	// equalFilesAreCopied extends equalFilesAreMoved to the inherited lines whose files still exist.
	equalFilesAreCopied equalFilePolicy = "copied"
)

// renameQuery describes a file that no line has with its path and identity.
type renameQuery struct {
	path            string
	contentChecksum uint32
	// identity is the result of readFileIdentity.
	identity string
	policy   equalFilePolicy
	// minRank is the lowest rank with which a line may be taken now. A lower one gives a deferralError.
	minRank int
	// rivals holds the other files of the run that match a line. It is nil if isEqual identifies the file.
	rivals *deferredFiles
	// isEqual compares the file with the photo of a line, because a checksum does not identify a file among millions.
	isEqual func(manifestLine) (bool, error)
	// differsFromFile reports whether the file at path is known to have other bytes.
	differsFromFile func(path string) bool
}

// findRenamed returns the ID that the file of query had under another path or identity. isListed is set if the
// line of that ID has query.path.
func (m *manifest) findRenamed(query renameQuery) (id client.ID, found, isListed bool, err error) {
	if m == nil {
		return id, false, false, nil
	}
	query.path = m.resolvePath(joinPath(m.workingDirectory, query.path))
	pathLine, hasPathLine, err := m.findPathLine(query)
	matchesByIdentity := query.minRank >= identityRank
	if err == nil && hasPathLine && matchesByIdentity {
		matchesByIdentity, err = m.yieldsPathLine(pathLine, query)
	}
	if err == nil && matchesByIdentity {
		id, found, err = m.findLostLine(query)
	}
	switch {
	case found || err != nil:
		return id, found, false, err
	case hasPathLine && replacementRank < query.minRank:
		return id, false, false, &deferralError{matchKey{m.buildLineKey(pathLine), replacementRank}}
	case hasPathLine:
		return pathLine.id, true, true, m.checkRivals(pathLine, query, replacementRank)
	case query.policy == equalFilesAreNew:
		return id, false, false, nil
	}
	query.identity = ""
	id, found, err = m.findLostLine(query)
	return id, found, false, err
}

// findPathLine returns a line with the path and the checksum of query, unless the file with that line's
// identity has taken it. The files of a restored, copied or deduplicated directory keep their IDs this way.
func (m *manifest) findPathLine(query renameQuery) (line manifestLine, found bool, err error) {
	key := m.buildNameKey(query.path, query.contentChecksum)
	found, err = m.byName.searchLines(key, func(location lineRange) (_ lineVerdict, err error) {
		var isAvailable bool
		line, isAvailable, err = m.readAvailableLine(location)
		return lineVerdict{isMatch: err == nil && isAvailable && m.buildLineKey(line) == key}, err
	})
	return line, found, err
}

// buildConflictKey differs from every key of a line, so that a file with this key is no rival for the line of its identity.
func buildConflictKey(contentChecksum uint32, identity string) matchKey {
	return matchKey{fmt.Sprint("conflict ", contentChecksum, ":", identity), conflictRank}
}

// buildUnreadableKey is the key of a file whose content is unknown. It is a rival for each line with its identity.
func buildUnreadableKey(identity string) matchKey {
	return matchKey{"unreadable " + identity, conflictRank}
}

// yieldsPathLine reports whether another file of the run has the recorded identity of line, a result of findPathLine.
// That is known only after the walk, so it defers a file that matches another line by its identity.
func (m *manifest) yieldsPathLine(line manifestLine, query renameQuery) (bool, error) {
	if query.rivals == nil {
		return false, nil
	}
	if query.minRank == walkRank {
		_, _, err := m.findLostLine(query)
		if _, isDeferred := errors.AsType[*deferralError](err); isDeferred {
			err = &deferralError{buildConflictKey(query.contentChecksum, query.identity)}
		}
		return false, err
	}
	identity, err := m.sources.findSource(line.id)
	if err != nil || identity == "" {
		return false, err
	}
	keys := append(listMatchKeys(line.fields.Checksum, identity, line.name), buildConflictKey(line.fields.Checksum, identity))
	_, found, err := m.findRival(keys, query, identityRank)
	return found, err
}

// findLostLine returns the ID of a line whose path no longer has its file, whose photo passes query.isEqual, and
// which has query.identity, unless that is "". The longest common suffix with query.path decides among such lines.
// Each line is returned at most once. It fails if two lines or two files tie, if only lines whose files may still exist match, or
// if neither the identity nor query.policy says that the file has moved.
// Without an identity, an inherited line that passes isPossibleCopy counts although its file exists, whatever base directory
// was selected. Only equalFilesAreCopied takes such a line, because its file then loses the ID.
func (m *manifest) findLostLine(query renameQuery) (id client.ID, found bool, err error) {
	var unresolved error
	for _, key := range listMatchKeys(query.contentChecksum, query.identity, query.path) {
		var match manifestLine
		var matchLocation *lineRange
		_, err = m.bySuffix.searchLines(key.text, func(location lineRange) (lineVerdict, error) {
			line, isAvailable, err := m.readAvailableLine(location)
			if err != nil || !isAvailable {
				return lineVerdict{removesLine: true}, err
			}
			isLost, ambiguity := m.hasLostFile(line, query.identity)
			fileExists := !isLost && ambiguity == nil
			if fileExists {
				if isCopy, verdict, err := m.checkPossibleCopy(line, query, key); err != nil || !isCopy {
					return verdict, err
				}
			}
			if key.rank < query.minRank {
				return lineVerdict{}, &deferralError{key}
			}
			isMatch, err := query.compareLine(line, fileExists)
			switch {
			case err != nil || !isMatch:
			case ambiguity != nil:
				unresolved = fmt.Errorf("cannot tell whether this file is %s of the manifest or a copy of it: %w", quoteIfNeeded(line.name), ambiguity)
			case query.identity == "" && query.policy != equalFilesAreMoved && query.policy != equalFilesAreCopied:
				err = errcode.InvalidArgument.Errorf("cannot tell whether this file is %s of the manifest, which is gone, or a copy of it; repeat with --equal-files=%s to keep its ID, or with --equal-files=%s to upload it",
					quoteIfNeeded(line.name), equalFilesAreMoved, equalFilesAreNew)
			case matchLocation != nil:
				err = errcode.InvalidArgument.Errorf("cannot tell whether this file was %s or %s of the manifest, which were equal; write its path into its line or, if it is new, remove those lines",
					quoteIfNeeded(line.name), quoteIfNeeded(match.name))
			default:
				match, matchLocation, err = line, &location, m.checkRivals(line, query, key.rank)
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

// compareLine returns the result of isEqual. If the file of line exists, an equal or a deleted photo is an error unless
// the policy is equalFilesAreCopied.
func (query renameQuery) compareLine(line manifestLine, fileExists bool) (bool, error) {
	isMatch, err := query.isEqual(line)
	if fileExists && query.policy != equalFilesAreCopied && (isMatch || errors.Is(err, client.ErrNotFound)) {
		return false, errcode.InvalidArgument.Errorf("cannot tell whether this file is new or was copied together with the manifest from %s, which still exists; repeat with --equal-files=%s to upload it, or with --equal-files=%s to take over the ID of that file",
			quoteIfNeeded(line.name), equalFilesAreNew, equalFilesAreCopied)
	}
	return isMatch, err
}

// checkPossibleCopy takes a line whose file exists. Unless isCopy is set, verdict says whether another file may still match it under key.
func (m *manifest) checkPossibleCopy(line manifestLine, query renameQuery, key matchKey) (isCopy bool, verdict lineVerdict, err error) {
	// A copy keeps at least its base name, which the key with contentRank lacks.
	if query.identity != "" || key.rank == contentRank {
		return false, lineVerdict{removesLine: true}, nil
	}
	if isInherited, err := m.findInherited(line.id, false); err != nil || !isInherited {
		return false, lineVerdict{removesLine: true}, err
	}
	isCopy, err = m.isPossibleCopy(query.path, line)
	return isCopy, lineVerdict{}, err
}

// isPossibleCopy reports whether path, which has the base name of the inherited line, may have been copied together with
// the manifest. A recorded source proves that the manifest has moved. Without one, the path of line must end with
// the part of path below the deepest directory that also contains the manifest.
func (m *manifest) isPossibleCopy(path string, line manifestLine) (bool, error) {
	if source, err := m.sources.findSource(line.id); err != nil || source != "" {
		return source != "", err
	}
	suffix, err := filepath.Rel(filepath.Dir(m.path), path)
	for strings.HasPrefix(suffix, "../") {
		suffix = strings.TrimPrefix(suffix, "../")
	}
	return strings.HasSuffix(m.resolvePath(line.getPath(string(m.state.BaseDirectory))), "/"+suffix), err
}

// readAvailableLine also reports whether the line is current, and no renamed file has taken it.
func (m *manifest) readAvailableLine(location lineRange) (line manifestLine, isAvailable bool, err error) {
	if line, isAvailable, err = m.readCurrentLine(location); err == nil && isAvailable {
		isAvailable, err = m.findUnassigned(line.id, location, false)
	}
	return line, isAvailable, err
}

// findInherited reports whether id is inherited, and this run has not found the file of its line. With removesLine,
// the caller has found it.
func (m *manifest) findInherited(id client.ID, removesLine bool) (bool, error) {
	return m.inherited.searchLines(id.String(), func(location lineRange) (lineVerdict, error) {
		line, err := m.readLine(location)
		return lineVerdict{isMatch: line.id == id && !removesLine, removesLine: line.id == id && removesLine}, err
	})
}

// findUnassigned reports whether no renamed file has taken the line. With removesLine, the caller takes it.
func (m *manifest) findUnassigned(id client.ID, location lineRange, removesLine bool) (bool, error) {
	return m.unassigned.searchLines(id.String(), func(other lineRange) (lineVerdict, error) {
		return lineVerdict{isMatch: other == location, removesLine: removesLine && other == location}, nil
	})
}

// checkRivals fails if another file of the run matches line with at least rank. One with a higher rank has failed,
// because line is still available.
func (m *manifest) checkRivals(line manifestLine, query renameQuery, rank int) error {
	if query.rivals == nil || line.name == "" {
		return nil
	}
	keys, keysErr := m.listLineKeys(line)
	identity, err := m.sources.findSource(line.id)
	if err = errors.Join(keysErr, err); err != nil {
		return err
	}
	rival, found, err := m.findRival(append(keys, buildUnreadableKey(identity)), query, rank)
	if err != nil || !found {
		return err
	}
	return errcode.InvalidArgument.Errorf("cannot tell whether this file or %s, which is equal, was %s of the manifest; write the path of that file into its line or, if both are new, remove the line",
		quoteIfNeeded(rival), quoteIfNeeded(line.name))
}

// findRival returns another file that was deferred under one of keys with at least minRank. Except for replacementRank,
// at which query has not passed isEqual, a file with other bytes does not count.
func (m *manifest) findRival(keys []matchKey, query renameQuery, minRank int) (path string, found bool, err error) {
	isRival := func(path string) bool {
		return m.resolvePath(joinPath(m.workingDirectory, path)) != query.path && (minRank == replacementRank || !query.differsFromFile(path))
	}
	for _, key := range keys {
		if key.rank < minRank {
			continue
		}
		if path, found, err = query.rivals.findPath(key, isRival); found || err != nil {
			break
		}
	}
	return path, found, err
}
