package simulation

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// runTenthMemberBesideOldDisks lets a tenth member join 9, of which 4 have missed a delete and 4 have lost it since.
func runTenthMemberBesideOldDisks(s *simulation) {
	s.masters.config.RepairDelay = time.Hour
	s.sealVolume()
	restoreDisks := s.snapshotDisks()
	requests := s.dropMessages(allAddresses, minority, syncTraffic|deleteTraffic)
	s.deleteAndWait(1)
	s.isolateAddresses(selectAddresses(1, 5), allTraffic)
	restoreDisks(selectAddresses(6, 9))
	s.driver.sleep(taskDuration)
	s.endPartitions(requests)
	target := s.hosts[targetAddress]
	s.copyShardFiles(1<<3, target)
	s.requireProgress("the tenth member has not joined", func() bool { return s.masters.getPlacement().Members[3] == target.id })
	s.readRepeatedly()
	s.requireReads(minority | 1<<targetAddress)
}

// runTenthMemberUnderRandomFaults hides 5 members at a random time, and gives the shard of one to a spare host.
func runTenthMemberUnderRandomFaults(s *simulation) {
	s.sealVolume()
	w := startSwarm(s, drawElement(s, nil, nil, masterStressActions), slices.Concat(delayFaults, lossFaults))
	s.driver.sleep(s.drawDuration(time.Millisecond, swarmDuration/3))
	placement, hidden := s.masters.getPlacement(), addressSet(0)
	for _, slot := range s.random.Perm(clustermap.ShardCount)[:clustermap.ParityShardCount+1] {
		if placement != nil {
			hidden |= 1 << getAddress(placement.Members[slot])
		}
	}
	s.isolateAddresses(hidden, drawElement(s, allTraffic, heartbeatTraffic, heartbeatTraffic|syncTraffic))
	s.driver.sleep(s.drawDuration(swarmDuration/4, swarmDuration/3))
	sources := slices.DeleteFunc(s.listHosts(hidden), func(h *host) bool { return len(h.disk.shards) == 0 || h.disk.shards[0].isCorrupt })
	targets := slices.DeleteFunc(s.listHosts(serverAddresses), func(h *host) bool { return h.server == nil || placement == nil || placement.HasMember(h.id) })
	if len(sources) > 0 && len(targets) > 0 {
		s.copyShardFiles(1<<sources[0].address, targets[0])
	}
	s.driver.sleep(w.endTime - s.now)
}
