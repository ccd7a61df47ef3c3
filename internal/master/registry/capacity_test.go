package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestCapacityCountsASharedFileSystemOnce(t *testing.T) {
	shared := clustermap.DirectoryReport{CapacityBytes: 100, FreeBytes: 40, FileSystem: "shared"}
	server := Server{Directories: []clustermap.DirectoryReport{shared, shared, {CapacityBytes: 10, FreeBytes: 4, FileSystem: "other"}}}
	freeBytes, capacityBytes := server.GetCapacity()
	require.Equal(t, []int64{44, 110}, []int64{freeBytes, capacityBytes})
}
