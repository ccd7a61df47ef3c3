# K388: requests fail after a SAFE stop while two pairs of racks are cut apart

**Open.** There was no time for a fix, and none was attempted.

**Found by** an independent tester of the fix of K365 (a model), on real processes.

**How it showed.** 14 servers are in racks of 4, 4, 3 and 3, and the links 0-1 and 2-3 are down. `check-stop` of one server of rack 0 prints SAFE, and it is stopped.

- Up to 1 in 100 reads through another server of rack 0 gets 503 after 2 s, also a minute later (5 of 5 runs; up to 9 in 100 on 9004693). None fails through other racks, or before the stop.
- Uploads through the other racks get 503 (67 and 80 of 80). In 3 runs, `status` said UNREADABLE for up to 18 volumes. The inspected ones were writable and mostly empty, and their photos read.

Both cases pass without the cut. No loss or wrong answer was seen.

**Suspected causes**, neither of them traced.

- Reads: the router spends its 2 s on the 3 members without a lease, and on local reconstructions from 9 shards.
- Uploads: the members in rack 0 cannot catch up with a new volume, so they give no grant, and only 4 members get a lease. The leader keeps creating such volumes. `check-stop` examines only existing ones.

**Test.** `wholecluster.TestScenarios/upload-after-a-safe-stop-with-cut-racks` expects a failed upload 20 s after the stop and a seal of all writable volumes. It does not cover the reads.
The failure showed in 4 of 4 runs, and not in a run without the cut. It also showed in a run without the stop, so the cut and the replacement of all writable volumes may suffice.
With a seal of only one volume it showed in 1 of 3 runs, so the test marks it as intermittent.
