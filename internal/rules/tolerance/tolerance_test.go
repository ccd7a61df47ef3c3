package tolerance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// buildHealthyVolume puts server i in rack i%rackCount. Servers 0 to 2 are the replicas of an unsealed volume.
func buildHealthyVolume(isSealed bool, rackCount int) *Volume {
	volume := &Volume{NeedsShards: isSealed, NeedsLog: !isSealed}
	for slot := range clustermap.ShardCount {
		volume.Servers = append(volume.Servers, Server{
			ID: clustermap.ServerID(slot + 1), Rack: fmt.Sprint(slot % rackCount), Slot: slot,
			IsServing: true, HasShard: isSealed, HasIntactJournal: true, HasCompleteLog: !isSealed && slot < clustermap.ReplicaCount,
		})
	}
	return volume
}

func (v *Volume) cutLinks(isCut func(source, target int) bool) {
	for source := range v.Servers {
		for target, peer := range v.Servers {
			if source != target && isCut(source, target) {
				v.Servers[source].CutPeers = append(v.Servers[source].CutPeers, peer.ID)
			}
		}
	}
}

func areRacksCut(source, target int) bool { return source%4 == target%4^1 }

func drawVolume(random *rand.Rand) *Volume {
	volume := buildHealthyVolume(random.IntN(2) == 0, 3+random.IntN(5))
	if random.IntN(3) == 0 {
		target := volume.Servers[random.IntN(clustermap.ShardCount)]
		target.ID, target.Rack, target.HasCompleteLog = 15, "0", false
		volume.Servers = append(volume.Servers, target)
	}
	if random.IntN(4) == 0 {
		volume.NeedsLog, volume.Servers = true, append(volume.Servers, Server{ID: 16, Rack: "1", Slot: NoSlot, HasCompleteLog: true})
	}
	for range random.IntN(4) {
		switch index := random.IntN(len(volume.Servers)); random.IntN(5) {
		case 0:
			volume.Servers = slices.Delete(volume.Servers, index, index+1)
		case 1:
			volume.Servers[index].IsServing = false
		case 2:
			volume.Servers[index].HasShard = false
		case 3:
			volume.Servers[index].HasCompleteLog = false
		default:
			for other := range index / 2 {
				volume.Servers[other].HasIntactJournal = false
			}
		}
	}
	cutFraction, groupSize := random.Float64()*random.Float64()/2, 1+random.IntN(5)
	volume.cutLinks([]func(source, target int) bool{
		func(_, _ int) bool { return false },
		func(_, _ int) bool { return random.Float64() < cutFraction },
		func(source, target int) bool { return source/groupSize+target/groupSize == 1 },
		func(source, target int) bool { return source < groupSize && target >= 10 },
		func(source, target int) bool { return target < groupSize && source >= 10 },
		areRacksCut,
	}[random.IntN(6)])
	return volume
}

// oracle states the rules on lists of servers, and tries every set of failures.
type oracle struct {
	*Volume
	readQuorumSize int
}

func selectServers(servers []Server, matches func(Server) bool) []Server {
	return slices.DeleteFunc(slices.Clone(servers), func(server Server) bool { return !matches(server) })
}

func countSlots(servers []Server, matches func(Server) bool) (count int) {
	var isCounted [clustermap.ShardCount]bool
	for _, server := range servers {
		if server.Slot != NoSlot && matches(server) && !isCounted[server.Slot] {
			isCounted[server.Slot], count = true, count+1
		}
	}
	return count
}

func (o oracle) hasCopies(servers []Server, memberCount int, matches func(Server) bool) bool {
	return countSlots(servers, func(s Server) bool { return matches(s) && s.IsServing }) >= memberCount &&
		(!o.NeedsShards || countSlots(servers, func(s Server) bool { return matches(s) && s.IsServing && s.HasShard }) >= clustermap.DataShardCount) &&
		(!o.NeedsLog || slices.ContainsFunc(servers, func(s Server) bool { return matches(s) && s.HasCompleteLog }))
}

func (o oracle) hasCoordinator(servers []Server) bool {
	return countSlots(servers, func(s Server) bool { return s.HasIntactJournal }) >= clustermap.MinIntactJournalCount &&
		countSlots(servers, func(s Server) bool { return s.IsServing }) >= clustermap.QuorumSize &&
		slices.ContainsFunc(servers, func(member Server) bool {
			return member.IsServing && o.hasCopies(servers, o.readQuorumSize, func(peer Server) bool { return !slices.Contains(member.CutPeers, peer.ID) })
		})
}

func (o oracle) isCertainlyReadable(servers []Server) bool {
	synced := selectServers(servers, func(member Server) bool {
		return !member.IsServing || countSlots(servers, func(peer Server) bool { return peer.IsServing && !slices.Contains(member.CutPeers, peer.ID) }) >= o.readQuorumSize
	})
	return o.hasCoordinator(servers) && o.hasCopies(synced, clustermap.QuorumSize, func(Server) bool { return true }) &&
		countSlots(synced, func(s Server) bool { return s.HasIntactJournal }) >= clustermap.MinIntactJournalCount
}

// survivesFailures fails each set of failureCount servers from firstIndex on.
func (o oracle) survivesFailures(servers []Server, firstIndex, failureCount int) bool {
	if failureCount == 0 {
		return o.isCertainlyReadable(servers)
	}
	for index := firstIndex; index < len(servers); index++ {
		if !o.survivesFailures(slices.Delete(slices.Clone(servers), index, index+1), index, failureCount-1) {
			return false
		}
	}
	return true
}

func (o oracle) findTolerance(servers []Server) int {
	failureCount := 0
	for o.survivesFailures(servers, 0, failureCount) {
		failureCount++
	}
	return failureCount - 1
}

func TestAssessmentEqualsThatOfABruteForceOracle(t *testing.T) {
	t.Parallel()
	distinctResults := map[Assessment]bool{}
	for seed := range uint64(600) {
		volume := drawVolume(rand.New(rand.NewPCG(seed, 0)))
		reference, actual := oracle{volume, clustermap.QuorumSize}, volume.Assess()
		expected := Assessment{FailureTolerance: reference.findTolerance(volume.Servers), IsReadable: reference.hasCoordinator(volume.Servers)}
		connected := slices.Clone(volume.Servers)
		for index := range connected {
			connected[index].CutPeers = nil
		}
		expected.IsLimitedByLinks = reference.survivesFailures(connected, 0, expected.FailureTolerance+1)
		expected.DependsOnRack = slices.ContainsFunc(volume.Servers, func(lost Server) bool {
			return !reference.isCertainlyReadable(selectServers(volume.Servers, func(server Server) bool { return server.Rack != lost.Rack }))
		})
		actual.FailureTolerance = max(actual.FailureTolerance, -1)
		require.Equal(t, expected, actual, "seed %d", seed)
		distinctResults[actual] = true
	}
	require.GreaterOrEqual(t, len(distinctResults), 15, "the inputs cover too few cases")
}

func TestCutLinksBetweenTwoPairsOfRacksRemoveTheTolerance(t *testing.T) {
	volume := buildHealthyVolume(true, 4)
	require.Equal(t, Assessment{FailureTolerance: clustermap.ParityShardCount, IsReadable: true}, volume.Assess())
	volume.cutLinks(areRacksCut)
	require.Equal(t, Assessment{IsReadable: true, IsLimitedByLinks: true, DependsOnRack: true}, volume.Assess())
}

func TestQuorumOfPeersWithoutShardsDecodesNothing(t *testing.T) {
	volume := buildHealthyVolume(true, 4)
	for index := range clustermap.ParityShardCount {
		volume.Servers[clustermap.DataShardCount+index].HasShard = false
	}
	// Each member reaches 12 or 13 others, and 9 shards.
	volume.cutLinks(func(source, target int) bool { return target == (source+1)%clustermap.DataShardCount })
	require.Equal(t, Assessment{FailureTolerance: -1, IsLimitedByLinks: true, DependsOnRack: true}, volume.Assess())
}

func BenchmarkAssess(b *testing.B) {
	for name, isCut := range map[string]func(source, target int) bool{
		"no cut link":      func(_, _ int) bool { return false },
		"one cut link":     func(source, target int) bool { return source+target == 1 },
		"cut racks":        areRacksCut,
		"7 disjoint links": func(source, target int) bool { return source == target^1 },
	} {
		b.Run(name, func(b *testing.B) {
			volume := buildHealthyVolume(true, 14)
			volume.cutLinks(isCut)
			for b.Loop() {
				volume.Assess()
			}
		})
	}
}
