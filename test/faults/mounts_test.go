package faults

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

func TestServerWritesNothingUnderTheMountPointOfItsOnlyDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Environment: []string{"STATE_DIRECTORY=" + t.TempDir()}})
	server := c.Servers()[0]
	originalID, disk := server.ID, server.Directory+"-disk"
	c.UploadPhotos(40)
	c.SealAll()
	c.Apply(c.Kill, server)
	require.NoError(t, errors.Join(os.Rename(server.Directory, disk), os.Mkdir(server.Directory, 0o700)))
	mountDisk := func() error { return syscall.Mount(disk, server.Directory, "", syscall.MS_BIND, "") }
	if err := mountDisk(); errors.Is(err, os.ErrPermission) {
		t.Skip("a bind mount needs CAP_SYS_ADMIN; package datadir tests the same rule without it")
	} else {
		require.NoError(t, err)
	}
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(server.Directory, syscall.MNT_DETACH)) })
	c.RestartNodes(server)

	c.Apply(c.Kill, server)
	require.NoError(t, syscall.Unmount(server.Directory, 0))
	c.Apply(c.Restart, server)
	c.waitForCondition("the server has exited", func() bool { return !c.IsRunning(server) })
	entries, err := os.ReadDir(server.Directory)
	require.NoError(t, errors.Join(err, mountDisk()))
	require.Empty(t, entries)
	c.RestartNodes(server)
	require.Equal(t, originalID, server.ID)
	c.verifyRecovery()

	c.Apply(c.Kill, server)
	paths, err := filepath.Glob(filepath.Join(disk, "*"))
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	require.NoError(t, err)
	c.RestartNodes(server)
	require.NotEqual(t, originalID, server.ID)
	c.verifyRecovery()
}

// Every server restarts without the directories that hold all of its files, and later with them again.
func TestVolumesReturnWithDirectoriesThatWereLeftOut(t *testing.T) {
	t.Parallel()
	m := startMemoryCluster(t, 1)
	photos := m.UploadPhotos(40)
	m.SealAll()
	unsealed := m.UploadPhotos(40)
	deleted := slices.Concat(photos[:10], unsealed[:10])
	m.DeletePhotos(deleted...)
	restartServers := func(diskIndexes ...int) {
		stopServers(m.machines...)
		for _, restarted := range m.machines {
			restarted.fs, restarted.paths = restarted.fs.Crash(), nil
			for _, index := range diskIndexes {
				restarted.paths = append(restarted.paths, fmt.Sprintf("%s/disk-%d", restarted.node.Directory, index))
			}
		}
		m.startServers(m.machines...)
	}
	restartServers(0, 1)
	restartServers(1)
	require.Equal(t, map[int]int{http.StatusServiceUnavailable: 80}, m.countStatuses(m.machines[0].node, m.ListPhotos()))
	m.WaitUntil(func() error {
		_, err := m.uploadThroughHTTP(m.machines[0].node)
		return err
	})
	restartServers(1, 0)
	m.verifyRecovery()
}
