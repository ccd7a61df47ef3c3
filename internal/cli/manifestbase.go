package cli

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// maxSampledLineCount bounds the files that are read in each candidate for the base directory.
const maxSampledLineCount = 256

// selectBaseDirectory sets the directory in which the relative paths start, or "" if it is unknown. roots are the
// arguments of this run. hasFollowedManifest is set if the directory has changed together with that of the manifest.
func (m *manifest) selectBaseDirectory(roots []string) (hasFollowedManifest bool, err error) {
	lines, err := m.sampleRelativeLines()
	if err != nil {
		return false, err
	}
	var base string
	switch {
	case len(lines) == 0:
		base = m.workingDirectory
	case m.state.BaseDirectory == "":
		base = m.inferBaseDirectory(lines, roots)
	default:
		base = m.relocateBaseDirectory(lines)
		hasFollowedManifest = base != string(m.state.BaseDirectory) && filepath.Dir(m.path) != string(m.state.ManifestDirectory)
	}
	m.state.BaseDirectory, m.state.ManifestDirectory = quotedText(base), quotedText(filepath.Dir(m.path))
	return hasFollowedManifest, nil
}

// relocateAbsoluteLines appends a relative line for each absolute one below oldBase whose file the new base directory
// has too. It must precede saveState, so that a run after a crash repeats it.
func (m *manifest) relocateAbsoluteLines(oldBase string) error {
	scanner := m.newScanner()
	for offset := int64(0); scanner.Scan(); offset += int64(len(scanner.Bytes())) {
		line, err := parseManifestLine(scanner.Text())
		if err != nil || !filepath.IsAbs(line.name) {
			continue
		}
		relative, err := filepath.Rel(oldBase, m.resolvePath(line.getPath("")))
		path := joinPath(string(m.state.BaseDirectory), relative)
		if err != nil || !filepath.IsLocal(relative) || !hasChecksum(path, line.fields.Checksum) {
			continue
		}
		_, isCurrent, lineErr := m.readCurrentLine(lineRange{offset, uint32(len(scanner.Bytes()))})
		_, isListed, err := m.findByName(path, line.fields.Checksum, "")
		if err = errors.Join(lineErr, err); err == nil && isCurrent && !isListed {
			err = m.appendLine(formatManifestLine(line.id, relative))
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(scanner.Err(), m.file.Sync())
}

// sampleRelativeLines returns the last relative line of the IDs with the lowest cookies, which are random.
func (m *manifest) sampleRelativeLines() (lines []manifestLine, err error) {
	scanner := m.newScanner()
	for scanner.Scan() {
		line, err := parseManifestLine(scanner.Text())
		if err != nil || !line.hasRelativePath() {
			continue
		}
		index, found := slices.BinarySearchFunc(lines, line, func(a, b manifestLine) int {
			if order := cmp.Compare(a.fields.Cookie, b.fields.Cookie); order != 0 {
				return order
			}
			return cmp.Compare(a.id.String(), b.id.String())
		})
		if found {
			lines[index] = line
		} else {
			lines = slices.Insert(lines, index, line)
			lines = lines[:min(len(lines), maxSampledLineCount)]
		}
	}
	return lines, scanner.Err()
}

// relocateBaseDirectory returns the recorded base directory, unless most of its files were moved or copied with the
// manifest, or it was renamed to the working directory. If it keeps the original of a copy, findLostLine fails the copied files.
func (m *manifest) relocateBaseDirectory(lines []manifestLine) string {
	recorded := string(m.state.BaseDirectory)
	relative, err := filepath.Rel(string(m.state.ManifestDirectory), recorded)
	if candidate := filepath.Join(filepath.Dir(m.path), relative); err == nil && candidate != recorded {
		hasMajority := len(m.listMatchingFiles(candidate, lines)) > len(lines)/2
		if hasMajority && (m.workingDirectory == candidate || m.workingDirectory != recorded && len(m.listMatchingFiles(recorded, lines)) == 0) {
			return candidate
		}
	}
	if _, err := os.Stat(recorded); isAbsent(err) && m.checkMounted(recorded) == nil && m.hasOnlyOriginalFiles(m.workingDirectory, lines) {
		return m.workingDirectory
	}
	return recorded
}

// hasOnlyOriginalFiles reports whether directory has a file of lines, and no equal file in the place of one.
func (m *manifest) hasOnlyOriginalFiles(directory string, lines []manifestLine) (found bool) {
	for _, line := range lines {
		if path := line.getPath(directory); hasChecksum(path, line.fields.Checksum) {
			if identity, err := m.sources.findSource(line.id); err != nil || !hasIdentity(path, identity) {
				return false
			}
			found = true
		}
	}
	return found
}

// inferBaseDirectory serves a manifest without a state file. It returns the directory that has more than half of the
// files of lines, because an unrelated directory may have some equal files, or "" if the working directory or a second
// such directory has copies. Without one, it returns the working directory if that holds the manifest and either one
// of the files or their renamed directory, and otherwise "".
func (m *manifest) inferBaseDirectory(lines []manifestLine, roots []string) (base string) {
	baseFiles := m.listMatchingFiles(m.workingDirectory, lines)
	starts := append([]string{m.workingDirectory, filepath.Dir(m.path)}, roots...)
	isVisited := map[string]bool{}
	if len(baseFiles) > len(lines)/2 {
		// Only an argument outside the working directory is evidence against it.
		base, starts, isVisited[m.workingDirectory] = m.workingDirectory, roots, true
	}
	for _, start := range starts {
		candidate, err := filepath.EvalSymlinks(joinPath(m.workingDirectory, start))
		for ; err == nil && !isVisited[candidate]; candidate = filepath.Dir(candidate) {
			isVisited[candidate] = true
			switch files := m.listMatchingFiles(candidate, lines); {
			case len(files) <= len(lines)/2 || containsAllPaths(baseFiles, files) && base != "":
			case containsAllPaths(files, baseFiles):
				base, baseFiles = candidate, files
			default:
				return ""
			}
		}
	}
	if base == "" && m.workingDirectory == filepath.Dir(m.path) && (len(baseFiles) > 0 ||
		slices.ContainsFunc(roots, func(root string) bool { return isRenamedDirectory(root, lines) })) {
		return m.workingDirectory
	}
	return base
}

func containsAllPaths(paths, subset []string) bool {
	return !slices.ContainsFunc(subset, func(path string) bool { return !slices.Contains(paths, path) })
}

// isRenamedDirectory reports whether most lines have their content in root, under a suffix of their path.
func isRenamedDirectory(root string, lines []manifestLine) bool {
	if !isExistingDirectory(root) {
		return false
	}
	matchCount := 0
	for _, line := range lines {
		for suffix := line.name; suffix != ""; _, suffix, _ = strings.Cut(suffix, "/") {
			if hasChecksum(joinPath(root, suffix), line.fields.Checksum) {
				matchCount++
				break
			}
		}
	}
	return matchCount > len(lines)/2
}

func isExistingDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// listMatchingFiles returns the resolved paths of the lines that have their content in directory.
func (m *manifest) listMatchingFiles(directory string, lines []manifestLine) (paths []string) {
	if !isExistingDirectory(directory) {
		return nil
	}
	for _, line := range lines {
		if path := line.getPath(directory); hasChecksum(path, line.fields.Checksum) {
			paths = append(paths, m.resolvePath(path))
		}
	}
	return paths
}
