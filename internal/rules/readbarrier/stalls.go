package readbarrier

import (
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// stall is a period in which a server is sent rounds, and confirms none of any volume.
type stall struct{ startTime, lastRoundTime Instant }

// directoryStallLifetime exceeds the time between two reports of a server that gets rounds for a hung directory.
const directoryStallLifetime = 2 * RoundTimeout

// directoryStall is a period in which a server reports a stalled write in one of its directories, and confirms no
// round of the volumes there.
type directoryStall struct {
	server                    clustermap.ServerID
	volumes                   map[clustermap.VolumeID]bool
	startTime, lastReportTime Instant
}

func (d directoryStall) affectsVolume(server clustermap.ServerID, volume clustermap.VolumeID) bool {
	return d.server == server && d.volumes[volume]
}

// stallTable tells a missing quorum from a slow one, also for a batch that has yet to start. The zero value is empty.
type stallTable struct {
	stalls          map[clustermap.ServerID]stall
	directoryStalls []directoryStall
}

// recordRound skips the holders that have confirmed the batch, because a repeated round may not be sent to them.
func (s *stallTable) recordRound(round *Round) {
	if s.stalls == nil {
		s.stalls = map[clustermap.ServerID]stall{}
	}
	for _, server := range round.Placement.Holders() {
		if _, hasConfirmed := round.earlier[server]; hasConfirmed {
			continue
		}
		current, found := s.stalls[server]
		if !found {
			current.startTime = round.startTime
		}
		s.stalls[server] = stall{current.startTime, round.startTime}
	}
}

// recordDirectoryStall replaces the earlier report that names volume, and keeps its start.
func (s *stallTable) recordDirectoryStall(reported directoryStall, volume clustermap.VolumeID) {
	if index := s.findDirectoryStall(reported.server, volume); index >= 0 {
		reported.startTime = s.directoryStalls[index].startTime
		s.directoryStalls[index] = reported
		return
	}
	s.directoryStalls = append(s.directoryStalls, reported)
}

// findDirectoryStall returns an index of directoryStalls, or -1.
func (s *stallTable) findDirectoryStall(server clustermap.ServerID, volume clustermap.VolumeID) int {
	return slices.IndexFunc(s.directoryStalls, func(current directoryStall) bool { return current.affectsVolume(server, volume) })
}

func (s *stallTable) recordConfirmation(server clustermap.ServerID, volume clustermap.VolumeID) {
	delete(s.stalls, server)
	s.directoryStalls = slices.DeleteFunc(s.directoryStalls, func(current directoryStall) bool { return current.affectsVolume(server, volume) })
}

// removeOutdated forgets the servers that get no more rounds, and so may have recovered.
func (s *stallTable) removeOutdated(now Instant) {
	maps.DeleteFunc(s.stalls, func(_ clustermap.ServerID, current stall) bool { return now >= current.lastRoundTime+windowTimeout })
	s.directoryStalls = slices.DeleteFunc(s.directoryStalls, func(current directoryStall) bool { return now >= current.lastReportTime+directoryStallLifetime })
}

// listStalled returns, in any order, the servers whose stall has lasted for minDuration.
func (s *stallTable) listStalled(minDuration time.Duration, now Instant) (servers []clustermap.ServerID) {
	for server, current := range s.stalls {
		if now >= current.startTime+minDuration {
			servers = append(servers, server)
		}
	}
	return servers
}

// addStalledForVolume returns servers and those whose directory of volume has stalled for minDuration. It does not modify servers.
func (s *stallTable) addStalledForVolume(servers []clustermap.ServerID, volume clustermap.VolumeID, minDuration time.Duration, now Instant) []clustermap.ServerID {
	servers = slices.Clip(servers)
	for _, current := range s.directoryStalls {
		if current.volumes[volume] && now >= current.startTime+minDuration {
			servers = append(servers, current.server)
		}
	}
	return servers
}

// preventsQuorum reports whether placement has no quorum without servers.
func preventsQuorum(servers []clustermap.ServerID, placement *clustermap.Placement) bool {
	return len(servers) > clustermap.ParityShardCount &&
		!placement.SelectSlots(func(_ int, server clustermap.ServerID) bool { return !slices.Contains(servers, server) }).IsQuorum()
}
