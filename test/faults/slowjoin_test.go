package faults

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func TestUploadAfterASealOfAllVolumesBesideSlowDisks(t *testing.T) {
	t.Parallel()
	m := startMemoryCluster(t, 1)
	m.UploadPhotos(1)
	placements := m.listPlacements()
	// Every new volume has a member among these servers.
	for _, slow := range m.machines[clustermap.ShardCount-1:] {
		slow.fs.SetHook(func(operation memfs.Operation, path string) error {
			volume, _, isJournal := strings.Cut(filepath.Base(path), ".journal")
			isOld := slices.ContainsFunc(placements, func(placement *clustermap.Placement) bool { return placement.Volume.String() == volume })
			if operation == memfs.Sync && isJournal && !isOld {
				<-t.Context().Done()
			}
			return nil
		})
	}
	var seals []func()
	for _, placement := range placements {
		seals = append(seals, m.startCommand("seal", placement.Volume.String(), "--wait"))
	}
	for _, waitForSeal := range seals {
		waitForSeal()
	}
	knownbug.ExpectIntermittentFailure(t, "K22", func() error {
		_, err := m.TryUpload(photoSize)
		return err
	})
}
