package mutation_test

import "slices"

// The claims of the members overlap with older rules, which a scenario thus needs only without them. A boot
// query still covers a replica without a slot, and a second round covers a restart that no other member has seen.
var (
	withoutConfirmedVersions = assumeFalse("rules/readbarrier/deletion.go", "received.version < d.latestVersions[server]")
	withoutStoredClaims      = assumeFalse("simulation/poller.go", "request.ClaimsBoot && !isSenderUnstored")
	withoutMergedBoots       = assumeFalse("rules/readbarrier/claim.go", "query.VersionSum != 0")
)

var bootRules = []rule{
	{"a superseded boot gets no digest", "twin-after-a-full-restart", assumeTrue("rules/readbarrier/digestpoll.go", "sender.Version == poll.SenderVersion")},
	{"a superseded boot gets no grant", "twin-after-a-full-restart", assumeFalse("rules/readbarrier/answer.go", "known.Version > request.Sender.Version")},
	{"an established boot keeps its version", "twin-after-a-full-restart", assumeFalse("rules/readbarrier/boot.go", "case «b.isEstablished» || hasOtherDisks:")},
	{"the members persist the boot of a replica", "twin-after-a-full-restart", slices.Concat(withoutStoredClaims, withoutReplicaClaim)},
	{"a superseded process confirms no delete", "successive-duplicates", withoutConfirmedVersions},
	{"the witnesses persist a claim", "successive-duplicates-with-restarted-witnesses", withoutStoredClaims},
	{"a claim needs durable witnesses", "successive-duplicates-without-a-claim", assumeFalse("rules/readbarrier/claim.go", "poll.isSenderUnstored")},
	{"an unclaimed slot needs a full sync", "successive-duplicates-without-a-claim", assumeTrue("rules/readbarrier/readsync.go", "v.isClaimed")},
	{"an unclaimed grant counts only toward a full sync", "successive-duplicates-without-a-claim", assumeFalse("rules/readbarrier/poll.go", "delta.IsUnclaimed")},
	{"a catch-up merges the boots", "successive-duplicates-with-old-witnesses", withoutMergedBoots},
	{"a recovery confirms the boots", "uploads-through-a-twin", slices.Concat(withoutMergedBoots, withoutBootQuery)},
	{"a boot query needs a quorum", "uploads-through-a-twin", slices.Concat(withoutMergedBoots, withoutBootQuorum)},
	{"a replica refuses a superseded peer", "uploads-through-a-twin", assumeFalse("clustermap/map.go", "known.Version > version")},
	{"an encoder learns the boots of the replicas", "seal-from-a-twin", assumeFalse("rules/readbarrier/boot.go", "GetServer(id); «found»")},
}
