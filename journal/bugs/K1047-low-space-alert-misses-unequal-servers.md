# K1047: `BellstoreLowSpace` never warned with unequal servers

**Found by** an independent tester of the operator's work (a model). With 12 of 16 servers 1.5 times as large, uploads failed at 27% free, and the alert needed 15%.

**Cause.** The rule divided sums of raw space. A volume needs 14 servers, so the large ones cannot use all of theirs.

**Fix.** The leader exports the headroom that placement uses, and the capacity. Each is capped so that no server counts for more than a 14th. Uploads fail at 0, and the alert fires below 10%.
With equal disks that is about 18% of the raw space. `BellstoreLogDirectoryFull` covers the log directories.

**Cost.** One more pass over the volumes for each scrape of the leader.

**Test.** `TestUsableSpaceEndsWithTheSmallServers`.
