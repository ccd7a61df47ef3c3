package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
)

// fileVersion is one content of one file, under any of its paths. It must have exactly one ID, and share it with no other.
type fileVersion struct {
	fileNumber int
	content    string
}

// manifestModel applies random steps to the directories album, which is uploaded, and outside, which is not.
type manifestModel struct {
	t             *testing.T
	random        *rand.Rand
	parent, album string
	manifestPath  string
	nameCount     int
	files         map[string]fileVersion
	ids           map[fileVersion]client.ID
	versions      map[client.ID]fileVersion
}

func (m *manifestModel) createName() string {
	m.nameCount++
	return fmt.Sprint(m.nameCount)
}

// createPath returns a path that no file has had.
func (m *manifestModel) createPath() string {
	directory := []string{m.album + "/photos", m.album + "/photos/inner", m.parent + "/outside"}[m.random.IntN(3)]
	require.NoError(m.t, os.MkdirAll(directory, 0o755))
	return directory + "/" + m.createName()
}

func (m *manifestModel) writeFile(path string, fileNumber int, content string) {
	require.NoError(m.t, os.WriteFile(path, []byte(content), 0o644))
	m.files[path] = fileVersion{fileNumber, content}
}

func (m *manifestModel) renamePath(oldPath, newPath string) {
	require.NoError(m.t, os.Rename(oldPath, newPath))
	for path, version := range maps.Clone(m.files) {
		if rest, found := strings.CutPrefix(path+"/", oldPath+"/"); found {
			delete(m.files, path)
			m.files[filepath.Join(newPath, rest)] = version
		}
	}
	if rest, found := strings.CutPrefix(m.manifestPath, oldPath+"/"); found {
		m.manifestPath = filepath.Join(newPath, rest)
	}
}

func (m *manifestModel) applyRandomStep() {
	paths := slices.Sorted(maps.Keys(m.files))
	path := paths[m.random.IntN(len(paths))]
	switch m.random.IntN(10) {
	case 0:
		m.writeFile(m.createPath(), m.nameCount, fmt.Sprint("content ", m.random.IntN(3)))
	case 1:
		m.writeFile(m.createPath(), m.nameCount, m.files[path].content)
	case 2:
		m.writeFile(path, m.files[path].fileNumber, "edit "+m.createName())
	case 3, 4:
		m.renamePath(path, m.createPath())
	case 5:
		album := m.parent + "/album" + m.createName()
		m.renamePath(m.album, album)
		m.album = album
	case 6:
		manifestPath := []string{m.parent, m.album, m.parent + "/outside"}[m.random.IntN(3)] + "/m.tsv"
		for _, extension := range []string{"", ".state", ".sources"} {
			if err := os.Rename(m.manifestPath+extension, manifestPath+extension); !errors.Is(err, os.ErrNotExist) {
				require.NoError(m.t, err)
			}
		}
		m.manifestPath = manifestPath
	case 7:
		m.runPut(equalFilesFail, 1+m.random.Uint64N(2))
	default:
		m.runCompletePut()
	}
}

// runPut checks each printed line. It is interrupted during upload interruptedNumber, unless that is zero.
func (m *manifestModel) runPut(policy equalFilePolicy, interruptedNumber uint64) putOutcome {
	workingDirectory := []string{m.parent, m.album, m.album + "/photos"}[m.random.IntN(3)]
	root, err := filepath.Rel(workingDirectory, m.album+"/photos")
	require.NoError(m.t, err)
	m.t.Chdir(workingDirectory)
	ctx, interrupt := context.WithCancel(m.t.Context())
	defer interrupt()
	outcome := runUploaderWithManifest(m.manifestPath, pathManifest, func(uploadNumber uint64) error {
		if uploadNumber == interruptedNumber {
			interrupt()
		}
		return nil
	}, func(u *uploader) error {
		u.equalFiles = policy
		return u.uploadPaths(ctx, []string{root}, 1)
	}, root)
	for _, text := range outcome.lines {
		line, err := parseManifestLine(text)
		require.NoError(m.t, err)
		version := m.files[filepath.Join(workingDirectory, line.name)]
		stored, _ := storedPhotos.Load(line.id)
		require.Equal(m.t, []byte(version.content), stored, line.name)
		if previous, found := m.ids[version]; found {
			require.Equal(m.t, previous, line.id, "%s has a second ID", line.name)
		}
		if previous, found := m.versions[line.id]; found {
			require.Equal(m.t, previous, version, "%s has the ID of another file", line.name)
		}
		m.ids[version], m.versions[line.id] = line.id, version
	}
	return outcome
}

// runCompletePut requires that the remedy of an ambiguous file gives every file an ID.
func (m *manifestModel) runCompletePut() {
	outcome := m.runPut(equalFilesFail, 0)
	if outcome.err != nil {
		require.Contains(m.t, outcome.stderr, "--equal-files=new", outcome.err)
		outcome = m.runPut(equalFilesAreNew, 0)
	}
	require.NoError(m.t, outcome.err, outcome.stderr)
	paths := slices.DeleteFunc(slices.Collect(maps.Keys(m.files)), func(path string) bool { return !strings.HasPrefix(path, m.album+"/") })
	require.Len(m.t, outcome.lines, len(paths))
}

// runRandomHistories calls check for each seed, after stepCount random steps and a complete run of put.
func runRandomHistories(t *testing.T, seedCount uint64, stepCount int, check func(*manifestModel)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			parent := t.TempDir()
			m := &manifestModel{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), parent: parent, album: parent + "/album", manifestPath: parent + "/m.tsv",
				files: map[string]fileVersion{}, ids: map[fileVersion]client.ID{}, versions: map[client.ID]fileVersion{},
			}
			require.NoError(t, errors.Join(os.MkdirAll(m.album+"/photos", 0o755), os.Mkdir(parent+"/outside", 0o755)))
			for index := range 4 {
				m.writeFile(m.createPath(), -index, fmt.Sprint("content ", index/2))
			}
			for range stepCount {
				m.applyRandomStep()
			}
			m.runCompletePut()
			check(m)
		})
	}
}

func TestEachFileKeepsOneUnsharedIDInRandomHistories(t *testing.T) {
	runRandomHistories(t, 20, 40, func(*manifestModel) {})
}

// moveBesideEqualFiles moves each uploaded file to a new directory, and adds an equal file of the given kind.
// With isAmbiguous, the file is also renamed, so that its path says nothing.
func (m *manifestModel) moveBesideEqualFiles(kind string, isAmbiguous bool) {
	createDirectory := func() string {
		directory := fmt.Sprint(m.album, "/photos/", m.random.Uint32(), "/")
		require.NoError(m.t, os.Mkdir(directory, 0o755))
		return directory
	}
	for _, oldPath := range slices.Sorted(maps.Keys(m.files)) {
		if !strings.HasPrefix(oldPath, m.album+"/") {
			continue
		}
		content, path, equalPath := m.files[oldPath].content, createDirectory()+filepath.Base(oldPath), createDirectory()+m.createName()
		if isAmbiguous {
			path += "-renamed"
		}
		m.renamePath(oldPath, path)
		if kind == "copy at the old path" {
			equalPath = oldPath
		}
		m.writeFile(equalPath, m.nameCount, content)
		if link := map[string]func(string, string) error{"symbolic link": os.Symlink, "hard link": os.Link}[kind]; link != nil {
			require.NoError(m.t, errors.Join(os.Remove(equalPath), link(path, equalPath)))
		}
	}
}

func TestEqualFileNeverTakesTheIDOfARenamedFileInRandomHistories(t *testing.T) {
	for _, kind := range []string{"symbolic link", "hard link", "copy at the old path", "copy without identities"} {
		for _, isAmbiguous := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, ", ambiguous: ", isAmbiguous), func(t *testing.T) {
				policy, stepCount := equalFilesFail, 10
				if kind == "copy without identities" { // A history leaves lost lines, which that policy gives to any copy.
					policy, stepCount = equalFilesAreMoved, 0
				}
				runRandomHistories(t, 5, stepCount, func(m *manifestModel) {
					m.writeFile(m.album+"/photos/"+m.createName(), m.nameCount, "unique")
					m.runCompletePut()
					m.moveBesideEqualFiles(kind, isAmbiguous)
					if policy == equalFilesAreMoved {
						require.NoError(m.t, os.Remove(m.manifestPath+".sources"))
					}
					outcome := m.runPut(policy, 0)
					if isAmbiguous && (kind == "hard link" || policy == equalFilesAreMoved) {
						require.Contains(m.t, outcome.stderr, "into its line")
						return
					}
					m.runCompletePut()
					m.runCompletePut()
				})
			})
		}
	}
}

// deduplicateFiles replaces each uploaded file with a hard link to the first equal one, whose paths it returns.
func (m *manifestModel) deduplicateFiles() (targets []string) {
	firstPaths := map[string]string{}
	for _, path := range slices.Sorted(maps.Keys(m.files)) {
		if !strings.HasPrefix(path, m.album+"/") {
			continue
		}
		if target, found := firstPaths[m.files[path].content]; found {
			require.NoError(m.t, errors.Join(os.Remove(path), os.Link(target, path)))
		} else {
			firstPaths[m.files[path].content], targets = path, append(targets, path)
		}
	}
	return targets
}

func TestUnmovedFileKeepsItsIDAfterADeduplicationInRandomHistories(t *testing.T) {
	for _, removesTargets := range []bool{false, true} {
		t.Run(fmt.Sprint("removes targets: ", removesTargets), func(t *testing.T) {
			runRandomHistories(t, 5, 10, func(m *manifestModel) {
				for range 3 {
					m.writeFile(m.album+"/photos/"+m.createName(), m.nameCount, "duplicate")
				}
				m.runCompletePut()
				for _, target := range m.deduplicateFiles() {
					if removesTargets {
						require.NoError(m.t, os.Remove(target))
						delete(m.files, target)
					} else {
						m.renamePath(target, m.album+"/photos/"+m.createName())
					}
				}
				m.runCompletePut()
				m.runCompletePut()
			})
		})
	}
}
