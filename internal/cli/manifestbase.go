package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// maxSampledLineCount bounds the files that are read in each candidate for the base directory.
const maxSampledLineCount = 256

// selectBaseDirectory sets the directory in which the relative paths start, or "" if it is unknown. roots are the
// arguments of this run.
func (m *manifest) selectBaseDirectory(roots []string) error {
	lines, err := m.sampleRelativeLines()
	if err != nil {
		return err
	}
	var base string
	switch {
	case len(lines) == 0:
		base = m.workingDirectory
	case m.state.BaseDirectory == "":
		base = m.inferBaseDirectory(lines, roots)
	default:
		base = m.relocateBaseDirectory(lines)
	}
	m.state.BaseDirectory, m.state.ManifestDirectory = quotedText(base), quotedText(filepath.Dir(m.path))
	return nil
}

func (m *manifest) sampleRelativeLines() (lines []manifestLine, err error) {
	scanner := m.newScanner()
	for len(lines) < maxSampledLineCount && scanner.Scan() {
		if line, err := parseManifestLine(scanner.Text()); err == nil && line.hasRelativePath() {
			lines = append(lines, line)
		}
	}
	return lines, scanner.Err()
}

// relocateBaseDirectory returns the recorded base directory, unless it was moved or copied with the manifest, or
// was renamed to the working directory.
func (m *manifest) relocateBaseDirectory(lines []manifestLine) string {
	recorded := string(m.state.BaseDirectory)
	var candidates []string
	if relative, err := filepath.Rel(string(m.state.ManifestDirectory), recorded); err == nil {
		candidates = append(candidates, filepath.Join(filepath.Dir(m.path), relative))
	}
	if _, err := os.Stat(recorded); isAbsent(err) && m.checkMounted(recorded) == nil {
		candidates = append(candidates, m.workingDirectory)
	}
	for _, candidate := range candidates {
		if candidate != recorded && len(m.listMatchingFiles(candidate, lines)) > 0 {
			return candidate
		}
	}
	return recorded
}

// inferBaseDirectory serves a manifest without a state file. It returns the one directory that has the most files
// of lines, and more than half, because an unrelated directory may have some equal files. Without one, it returns the
// working directory if that holds the manifest and either one of the files or their renamed directory, and otherwise "".
func (m *manifest) inferBaseDirectory(lines []manifestLine, roots []string) (base string) {
	var baseFiles []string
	isVisited := map[string]bool{}
	for _, start := range append([]string{m.workingDirectory, filepath.Dir(m.path)}, roots...) {
		candidate, err := filepath.EvalSymlinks(joinPath(m.workingDirectory, start))
		for ; err == nil && !isVisited[candidate]; candidate = filepath.Dir(candidate) {
			isVisited[candidate] = true
			switch files := m.listMatchingFiles(candidate, lines); {
			case len(files) > max(len(baseFiles), len(lines)/2):
				base, baseFiles = candidate, files
			case len(files) == len(baseFiles) && !slices.Equal(files, baseFiles):
				base = ""
			}
		}
	}
	if base == "" && m.workingDirectory == filepath.Dir(m.path) && (len(m.listMatchingFiles(m.workingDirectory, lines)) > 0 ||
		slices.ContainsFunc(roots, func(root string) bool { return isRenamedDirectory(root, lines) })) {
		return m.workingDirectory
	}
	return base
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
