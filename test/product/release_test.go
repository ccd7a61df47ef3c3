package product_test

import (
	"debug/elf"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestReleaseArchivesRunOutsideCheckout(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles every package for two architectures")
	}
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

	binary := filepath.Join(directory, "bellstore-v0.0.1-linux-"+runtime.GOARCH, "bellstore")
	assert.Equal(t, "bellstore version v0.0.1\n", runProgram(t, directory, binary, "--version"))
	t.Chdir(directory)
	cluster := harness.Start(t, localcluster.Config{Binary: binary})
	photos := cluster.UploadPhotos(20)
	cluster.SealAll()
	owner := cluster.ListMembers(photos[0])[0]
	cluster.Apply(cluster.Kill, owner)
	cluster.VerifyPhotos(cluster.ListServersExcept(owner)...)
}
