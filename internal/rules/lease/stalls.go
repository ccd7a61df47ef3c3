package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// stall is a period in which a server is sent rounds, and confirms none of any volume.
type stall struct{ startTime, lastRoundTime Instant }

// stallTable tells a missing quorum from a slow one, also for a batch that has yet to start. The zero value is empty.
type stallTable struct{ stalls map[clustermap.ServerID]stall }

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

func (s *stallTable) recordConfirmation(server clustermap.ServerID) { delete(s.stalls, server) }

// removeOutdated forgets the servers that get no more rounds, and so may have recovered.
func (s *stallTable) removeOutdated(now Instant) {
	maps.DeleteFunc(s.stalls, func(_ clustermap.ServerID, current stall) bool { return now >= current.lastRoundTime+windowTimeout })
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

// preventsQuorum reports whether placement has no quorum without servers.
func preventsQuorum(servers []clustermap.ServerID, placement *clustermap.Placement) bool {
	return len(servers) > clustermap.ParityShardCount &&
		!placement.SelectSlots(func(_ int, server clustermap.ServerID) bool { return !slices.Contains(servers, server) }).IsQuorum()
}
