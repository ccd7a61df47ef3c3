package faults

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestUploadAfterASealOfAllVolumesBesideSlowDisks(t *testing.T) {
	t.Parallel()
	m := startMemoryCluster(t, 1)
	// Every new volume has a member among these servers.
	m.verifyUploadAfterSeals(m.machines[clustermap.ShardCount-1:])
}

func TestUploadAfterASealOfAllVolumesBesideSlowReplicas(t *testing.T) {
	t.Parallel()
	// With 3 racks, every new volume has a replica in the rack of the slow servers.
	m := startCustomMemoryCluster(t, 1, func(m *memoryCluster) {
		for index, added := range m.machines {
			if added.node.Rack = "slow"; index >= clustermap.ParityShardCount {
				added.node.Rack = strconv.Itoa(index % 2)
			}
		}
	})
	m.verifyUploadAfterSeals(m.machines[:clustermap.ParityShardCount])
}

// verifyUploadAfterSeals seals all volumes while slowMachines finish the creation of no journal, and requires one upload.
func (m *memoryCluster) verifyUploadAfterSeals(slowMachines []*machine) {
	m.UploadPhotos(1)
	placements := m.listPlacements()
	for _, slow := range slowMachines {
		slow.fs.SetHook(func(operation memfs.Operation, path string) error {
			volume, _, isJournal := strings.Cut(filepath.Base(path), ".journal")
			isOld := slices.ContainsFunc(placements, func(placement *clustermap.Placement) bool { return placement.Volume.String() == volume })
			if operation == memfs.Sync && isJournal && !isOld {
				<-m.T.Context().Done()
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
	_, err := m.TryUpload(photoSize)
	require.NoError(m.T, err)
}

// The faulty servers answer polls, but cannot send the polls that their catch-up needs.
func TestUploadAfterASealOfAllVolumesBesideMembersThatCannotPoll(t *testing.T) {
	t.Parallel()
	filter := &firewall{}
	filter.removeRule()
	m := startCustomMemoryCluster(t, 1, func(m *memoryCluster) {
		for _, filtered := range m.machines {
			filtered.network = filter.newNetwork(filtered.node.Address)
		}
	})
	t.Cleanup(filter.removeRule)
	m.UploadPhotos(1)
	var oldVolumes []string
	for _, placement := range m.listPlacements() {
		oldVolumes = append(oldVolumes, placement.Volume.String())
	}
	// Every new volume has a member among these servers.
	faultyMachines := m.machines[clustermap.ShardCount-1:]
	filter.setRule(func(source, _ string) bool {
		return slices.ContainsFunc(faultyMachines, func(faulty *machine) bool { return faulty.node.Address == source })
	})
	m.startCommand(append([]string{"seal"}, oldVolumes...)...)()
	// An old volume takes uploads until its primary has received the seal.
	for isOldVolume := true; isOldVolume; {
		photo, err := m.TryUpload(photoSize)
		require.NoError(t, err)
		id, err := photoid.Parse(photo.ID.String())
		require.NoError(t, err)
		isOldVolume = slices.Contains(oldVolumes, id.Volume.String())
	}
}
