package mutation_test

var bootRules = []rule{
	{"a superseded boot gets no digest", "twin-after-a-full-restart", assumeTrue("rules/readbarrier/digestpoll.go", "sender.Version == poll.SenderVersion")},
	{"a superseded boot gets no grant", "twin-after-a-full-restart", assumeFalse("rules/readbarrier/answer.go", "known.Version > request.Sender.Version")},
	{"an established boot keeps its version", "twin-after-a-full-restart", assumeFalse("rules/readbarrier/boot.go", "case «b.isEstablished» || hasOtherDisks:")},
	{"the members persist the boot of a replica", "twin-after-a-full-restart", assumeFalse("rules/readbarrier/boot.go", "placement.HasReplica(self.ID)")},
	{"a recovery confirms the boots", "uploads-through-a-twin", assumeFalse("rules/replication/recovery.go", "!r.hasConfirmedBoots")},
	{"a boot query needs a quorum", "uploads-through-a-twin", assumeTrue("rules/readbarrier/boot.go", "q.slots.IsQuorum()")},
	{"a replica refuses a superseded peer", "uploads-through-a-twin", assumeFalse("clustermap/map.go", "known.Version > version")},
	{"an encoder learns the boots of the replicas", "seal-from-a-twin", assumeFalse("rules/readbarrier/boot.go", "GetServer(id); «found»")},
}
