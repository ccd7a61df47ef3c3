package mutation_test

var bootRules = []rule{
	{"a quick delete excludes other boots", "delete-beside-a-twin", assumeTrue("rules/readbarrier/deletion.go", "round.excludesOtherBoots()")},
	{"a member remembers its grants to an earlier boot", "delete-beside-a-twin", assumeFalse("rules/readbarrier/pollers.go", "now < l.peer.otherBootGrantExpiry")},
	{"a restarted member does not know its pollers", "delete-beside-a-twin-after-restarts", assumeFalse("rules/readbarrier/pollers.go", "now < Duration")},
	{"the pollers are the boots that confirmed", "delete-confirmed-by-a-twin", assumeTrue("rules/readbarrier/pollers.go", "r.replies.agreesWith(pollers.BootIDs)")},
	{"a superseded boot gets no grant", "twin-after-a-full-restart", assumeFalse("rules/readbarrier/answer.go", "known.Version > request.Sender.Version")},
	{"an established boot keeps its version", "twin-after-a-full-restart", assumeFalse("rules/readbarrier/boot.go", "case «b.isEstablished» || hasOtherDisks:")},
	{"the members persist the boot of a replica", "twin-after-a-full-restart", assumeFalse("rules/readbarrier/boot.go", "placement.HasReplica(self.ID)")},
	{"a recovery confirms the boots", "uploads-through-a-twin", assumeFalse("rules/replication/recovery.go", "!r.hasConfirmedBoots")},
	{"a boot query needs a quorum", "uploads-through-a-twin", assumeTrue("rules/readbarrier/boot.go", "q.slots.IsQuorum()")},
	{"a replica refuses a superseded peer", "uploads-through-a-twin", assumeFalse("clustermap/map.go", "known.Version > version")},
	{"an encoder learns the boots of the replicas", "seal-from-a-twin", assumeFalse("rules/readbarrier/boot.go", "GetServer(id); «found»")},
}
