package registry

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// GetCapacity returns the totals of the file systems of the directories that accept shards.
func (s *Server) GetCapacity() (freeBytes, capacityBytes int64) {
	space := protocol.SumRawSpace(s.Directories)
	return space.FreeBytes, space.CapacityBytes
}

// CountShardDirectories returns the number of directories that accept shards.
func (s *Server) CountShardDirectories() (count int) {
	for _, directory := range s.Directories {
		if directory.AcceptsShards() {
			count++
		}
	}
	return count
}

// GetLogDirectory returns zero unless the server has a log directory that accepts logs.
func (s *Server) GetLogDirectory() clustermap.DirectoryReport {
	for _, directory := range s.Directories {
		if directory.IsLog && directory.Failure == "" && !directory.IsDraining {
			return directory
		}
	}
	return clustermap.DirectoryReport{}
}

// CountLiveDisks returns the number of data directories of the live servers, and counts at least one for each.
func (r *Registry) CountLiveDisks() (diskCount int) {
	for _, server := range r.servers {
		if server.IsLive {
			diskCount += max(server.CountShardDirectories(), 1)
		}
	}
	return diskCount
}
