package protocol

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// RackStatus answers whether the cluster survives the loss of a rack.
type RackStatus struct {
	// DependentVolumeCount counts the volumes with VolumeStatus.DependsOnRack.
	DependentVolumeCount int `json:"dependent_volumes"`
	// IsToleranceAttainable is set if the servers that are not drained are in enough racks for that count to be 0.
	IsToleranceAttainable bool `json:"tolerance_attainable"`
	// Reason is why that count is not 0.
	Reason string `json:"reason,omitempty"`
}

// FailedDirectory is a data directory that a running server has taken out of service.
type FailedDirectory struct {
	Server clustermap.Server
	clustermap.DirectoryReport
}

// ListUnusableServers returns the servers with a fault.
func (s *ClusterStatus) ListUnusableServers() []ServerStatus {
	return slices.DeleteFunc(slices.Clone(s.Servers), func(server ServerStatus) bool { return server.Fault == "" })
}

// ListFailedDirectories omits the last reports of the servers that are down.
func (s *ClusterStatus) ListFailedDirectories() (failed []FailedDirectory) {
	for _, server := range s.Servers {
		for _, directory := range server.Directories {
			if directory.Failure != "" && server.Fault != FaultDown {
				failed = append(failed, FailedDirectory{server.Server, directory})
			}
		}
	}
	return failed
}

// CountCutLinks counts each direction separately.
func (s *ClusterStatus) CountCutLinks() (count int) {
	for _, server := range s.Servers {
		count += len(server.CutPeers)
	}
	return count
}

// CountServersWithUnknownLinks counts the servers with HasUnknownLinks.
func (s *ClusterStatus) CountServersWithUnknownLinks() (count int) {
	for _, server := range s.Servers {
		if server.HasUnknownLinks {
			count++
		}
	}
	return count
}

// CountDownMasters counts the masters that the leader cannot reach.
func (s *ClusterStatus) CountDownMasters() (count int) {
	for _, master := range s.MasterStatuses {
		if master.Role == RoleDown {
			count++
		}
	}
	return count
}
