package protocol

import "github.com/bellhaven-photos/bellstore/internal/clustermap"

// RawSpace is the space of file systems, before parity and replicas take their share.
type RawSpace struct {
	CapacityBytes int64 `json:"capacity_bytes"`
	FreeBytes     int64 `json:"free_bytes"`
}

// SumRawSpace totals the directories that accept shards, and counts a shared file system once.
func SumRawSpace(directories []clustermap.DirectoryReport) (space RawSpace) {
	isCounted := map[string]bool{}
	for _, directory := range directories {
		if directory.AcceptsShards() && !isCounted[directory.FileSystem] {
			isCounted[directory.FileSystem] = directory.FileSystem != ""
			space.CapacityBytes += directory.CapacityBytes
			space.FreeBytes += directory.FreeBytes
		}
	}
	return space
}
