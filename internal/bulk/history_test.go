package bulk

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
	"github.com/bellhaven-photos/bellstore/internal/bulk/manifest"
)

// fileVersion is one content of one file, under any of its paths. It must have exactly one ID, and share it with no other.
type fileVersion struct {
	fileNumber int
	content    string
}

// albumModel changes a directory with a manifest at random, and records each rename as the manual requires.
type albumModel struct {
	t         *testing.T
	random    *rand.Rand
	album     string
	nameCount int
	// files has paths that start in album. Only those in photos/ are uploaded.
	files    map[string]fileVersion
	ids      map[fileVersion]client.ID
	versions map[client.ID]fileVersion
}

// createPath returns a path that no file has had.
func (m *albumModel) createPath() string {
	m.nameCount++
	return fmt.Sprint([]string{"photos/", "photos/inner/", "outside/"}[m.random.IntN(3)], m.nameCount)
}

func (m *albumModel) writeFile(path string, version fileVersion) {
	// The removal keeps the content of the other hard links.
	require.NoError(m.t, errors.Join(os.RemoveAll(m.album+path), os.WriteFile(m.album+path, []byte(version.content), 0o644)))
	m.files[path] = version
}

func (m *albumModel) applyRandomStep() {
	paths := slices.Sorted(maps.Keys(m.files))
	path, newPath := paths[m.random.IntN(len(paths))], m.createPath()
	version := m.files[path]
	switch m.random.IntN(11) {
	case 0:
		m.writeFile(newPath, fileVersion{m.nameCount, fmt.Sprint("content ", m.random.IntN(3))})
	case 1:
		m.writeFile(newPath, fileVersion{m.nameCount, version.content})
	case 2:
		require.NoError(m.t, os.Link(m.album+path, m.album+newPath))
		m.files[newPath] = fileVersion{m.nameCount, version.content}
	case 3:
		m.writeFile(path, fileVersion{version.fileNumber, fmt.Sprint("edit ", m.nameCount)})
	case 4, 5:
		require.NoError(m.t, os.Rename(m.album+path, m.album+newPath))
		delete(m.files, path)
		m.files[newPath] = version
		_, err := manifest.MovePaths(m.album+"m.tsv", "", m.album+path, m.album+newPath)
		_, hasLine := m.ids[version]
		require.Equal(m.t, hasLine, err == nil, "move of %s: %v", path, err)
	case 6:
		album := fmt.Sprint(filepath.Dir(filepath.Clean(m.album)), "/album", m.nameCount, "/")
		if m.random.IntN(2) == 0 {
			require.NoError(m.t, os.Rename(m.album, album))
		} else {
			require.NoError(m.t, os.CopyFS(album, os.DirFS(m.album)))
		}
		m.album = album
	case 7:
		m.runPut(false, 1+m.random.Uint64N(2))
	default:
		m.runCompletePut()
	}
}

// runPut checks each printed line. It is interrupted during upload interruptedNumber, unless that is zero.
func (m *albumModel) runPut(equalFilesAreNew bool, interruptedNumber uint64) putOutcome {
	workingDirectory := filepath.Join(m.album, []string{"..", ".", "photos"}[m.random.IntN(3)])
	root, err := filepath.Rel(workingDirectory, m.album+"photos")
	require.NoError(m.t, err)
	m.t.Chdir(workingDirectory)
	ctx, interrupt := context.WithCancel(m.t.Context())
	defer interrupt()
	outcome := runCommand(func(uploadNumber uint64) error {
		if uploadNumber == interruptedNumber {
			interrupt()
		}
		return nil
	}, func(config Config) error {
		return UploadFiles(ctx, config, []string{root}, FileOptions{ManifestPath: m.album + "m.tsv", EqualFilesAreNew: equalFilesAreNew})
	})
	for name, id := range mapNamesToIDs(m.t, putOutcome{lines: outcome.lines}) {
		version := m.files[strings.TrimPrefix(filepath.Join(workingDirectory, name), m.album)]
		stored, _ := storedPhotos.Load(id)
		require.Equal(m.t, []byte(version.content), stored, name)
		if previous, found := m.ids[version]; found {
			require.Equal(m.t, previous, id, "%s has a second ID", name)
		}
		if previous, found := m.versions[id]; found {
			require.Equal(m.t, previous, version, "%s has the ID of another file", name)
		}
		m.ids[version], m.versions[id] = id, version
	}
	return outcome
}

// runCompletePut requires that the remedy of an ambiguous file gives every file an ID.
func (m *albumModel) runCompletePut() {
	outcome := m.runPut(false, 0)
	if outcome.err != nil {
		require.Contains(m.t, outcome.stderr, "--equal-files=new", outcome.err)
		outcome = m.runPut(true, 0)
	}
	require.NoError(m.t, outcome.err, outcome.stderr)
	paths := slices.DeleteFunc(slices.Collect(maps.Keys(m.files)), func(path string) bool { return !strings.HasPrefix(path, "photos/") })
	require.Len(m.t, outcome.lines, len(paths))
}

func TestEachFileKeepsOneUnsharedIDAcrossEditsCopiesAndInterruptions(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &albumModel{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), album: t.TempDir() + "/album/",
				files: map[string]fileVersion{}, ids: map[fileVersion]client.ID{}, versions: map[client.ID]fileVersion{},
			}
			require.NoError(t, errors.Join(os.MkdirAll(m.album+"photos/inner", 0o755), os.Mkdir(m.album+"outside", 0o755)))
			for index := range 4 {
				m.writeFile(m.createPath(), fileVersion{-index, fmt.Sprint("content ", index/2)})
			}
			for range 40 {
				m.applyRandomStep()
			}
			m.runCompletePut()
		})
	}
}
