package product_test

import (
	"debug/elf"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestReleaseArchivesRunOutsideCheckout(t *testing.T) {
	directory := t.TempDir()
	// The low priority keeps the compilers from delaying the timed tests of other packages.
	runProgram(t, repositoryRoot, "nice", "env", "VERSION=v0.0.1", "scripts/build-release.sh", directory)
	runProgram(t, directory, "sha256sum", "--check", "--strict", "SHA256SUMS")
	for architecture, expectedMachine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		name := "bellstore-v0.0.1-linux-" + architecture
		runProgram(t, directory, "tar", "-xf", name+".tar.gz")
		assert.FileExists(t, filepath.Join(directory, name, "deploy/systemd/bellstore-server.service"))
		executable, err := elf.Open(filepath.Join(directory, name, "bellstore"))
		require.NoError(t, err)
		assert.Equal(t, expectedMachine, executable.Machine)
		assert.False(t, slices.ContainsFunc(executable.Progs, func(segment *elf.Prog) bool { return segment.Type == elf.PT_INTERP }), "dynamically linked")
		require.NoError(t, executable.Close())
	}

	archiveRoot := filepath.Join(directory, "bellstore-v0.0.1-linux-"+runtime.GOARCH)
	assert.FileExists(t, filepath.Join(archiveRoot, "workloads/smoke.json"))
	assert.FileExists(t, filepath.Join(archiveRoot, "deploy/prometheus/prometheus.yml"))
	assertLinkedFilesExist(t, archiveRoot)

	binary := filepath.Join(archiveRoot, "bellstore")
	assert.Equal(t, "bellstore version v0.0.1\n", runProgram(t, directory, binary, "--version"))
	t.Chdir(directory)
	cluster := harness.Start(t, localcluster.Config{Binary: binary})
	photos := cluster.UploadPhotos(20)
	cluster.SealAll()
	owner := cluster.ListMembers(photos[0])[0]
	cluster.Apply(cluster.Kill, owner)
	cluster.VerifyPhotos(cluster.ListServersExcept(owner)...)
}

// relativeLinkPattern matches the path of a Markdown link that has no scheme.
var relativeLinkPattern = regexp.MustCompile(`\]\(([^):#\s]+)(#[^)]*)?\)`)

func assertLinkedFilesExist(t *testing.T, root string) {
	var linkCount int
	require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(readText(t, path), -1) {
			_, err := os.Stat(filepath.Join(filepath.Dir(path), link[1]))
			assert.NoError(t, err, "link in %s", path)
			linkCount++
		}
		return nil
	}))
	assert.Positive(t, linkCount)
}

func TestDocumentedInstallCommandRecordsTheCommit(t *testing.T) {
	if _, err := os.Stat(filepath.Join(repositoryRoot, ".git")); err != nil {
		t.Skip("compiles a clone of the Git repository")
	}
	t.Parallel()
	command := strings.Fields(regexp.MustCompile("go install [^`]*").FindString(readText(t, repositoryRoot, "README.md")))
	clone, binaryDirectory := t.TempDir(), t.TempDir()
	runProgram(t, repositoryRoot, "git", "clone", "--quiet", "--no-tags", ".", clone)
	runProgram(t, clone, append([]string{"nice", "env", "GOFLAGS=-buildvcs=false -trimpath", "GOBIN=" + binaryDirectory}, command...)...)
	commit := runProgram(t, clone, "git", "rev-parse", "HEAD")
	assert.Contains(t, runProgram(t, clone, filepath.Join(binaryDirectory, "bellstore"), "--version"), commit[:12])
}
