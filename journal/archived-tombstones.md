# Archived tombstones

## Problem

Tombstones were 82% of a server's heap, at 22 bytes each, and a start decoded all of them. A server with 75,000 shards, 25% deleted, has 1.9 billion:
60 GB and 43 GB of journal files, by calculation. Each heartbeat also locked every journal to find the highest incarnation, which is now one field.

Three things had to stay: a read checks the journal without I/O, a poll compares digests without I/O, and damage returns no deleted photo.

## Options

| Option | Assessment |
| --- | --- |
| Forget the tombstones that a compaction has applied | No proof. An old disk, a retained generation, a late log and a backup can each bring the needle back, and only the tombstone then vetoes it. Members would also have to agree on the forgotten set, or their digests differ and the polls bring it back. That needs a new epoch protocol |
| Compress them | The cookie is 8 random bytes: 15 GB at best |
| Map the files | A page fault on a hung disk blocks a thread that holds the table's lock, an I/O error is a SIGBUS, and nothing verifies a page that is read again |
| A sorted file or an LSM tree with a Bloom filter | A false positive makes the read of a live photo depend on the journal's disk. Polls need the order of arrival, so it would be a second copy |
| **Keep an exact set of keys and the latest entries in memory, and load the rest on demand** | Chosen |

Sequence numbers are dense and unique in a volume, so the keys of its tombstones fit in a bit per needle: 12.5 KB, whatever is deleted. A live photo has no
false positive, unless a delete has named its sequence number with another cookie. A positive is never an answer: the load compares the cookie.

The prefix digests that a member sends are within its last 256 entries, or at stored checkpoints. So the latest 256 to 511 entries serve every poll between
members that differ by less. A query for more is answered as a truncated delta, which is no grant. The server first waits 25 ms for the load, which also paces the repeats.

The same summary goes into the file's header, and the records that it describes come first. A start skips them. The format version stays 1, because a reader that ignores the key reads everything.
A separate summary file would double the opens, and could disagree with its journal.

Archiving starts only beyond 16 million tombstones. A server of today's size thus keeps its copy in memory, which replaces a damaged file without any peer.

## Damage at run time

An archived journal can lose records while the server runs, which before only a start could find. I first wanted to keep it intact and refill it from a peer with an equal digest.
That never ends if the lost part has a tombstone that no peer has. So a loss is now a restart of one volume. Each of these was needed:

| Hazard | Rule |
| --- | --- |
| The member still counts as caught up, and its earlier digests give grants | `LossCount` makes it join again. Without that, the simulation returns a deleted photo on its first seed (`six-lost-archives`) |
| A read has passed its barrier, or starts before the member knows | The lost keys stay in memory, and a lookup of one is an error until the journal is intact |
| A job takes its snapshot after the loss | The same error |
| The loss falls between the two rounds of a delete | The confirmation's boot ID includes `LossCount` |
| The rewrite that marks a journal intact is what finds the loss | The mark names the `LossCount` at which the member caught up |
| The disk hangs, or descriptors run out | No loss: only the callers that need the archive fail, after 500 ms |

Damaged journals are archived too. Otherwise the catch-up after the loss of a log directory would hold all 1.9 billion.

## Results

Single runs on a machine with a load of over 100 on 32 cores, which inflates CPU times.

| A real server with 75,000 shards | Peak resident | CPU time until ready | Ready after | Idle |
| --- | --- | --- | --- | --- |
| 1 tombstone per volume | 0.96 GB | 19 s | 6.4 s | 0.03 cores |
| 25,000 tombstones per volume | 3.5 GB | 41 s | 7.4 s | 0.03 cores |

The target of 8 GB is met, and **that of 30 CPU s is missed** on this machine. A summary and its 424 further records take about 140 µs (`BenchmarkOpenSummaries`), or 10 s in all.
I suspect page faults and the collector of the rest. The header is decoded twice, and a start allocates 100 KB per journal to keep 28 KB.

| Among 2,000 such journals, on busy cores | All in memory | Archived |
| --- | --- | --- |
| Lookup of a live photo (`BenchmarkFindLivePhoto`) | 1.4 to 1.6 µs | 0.46 to 0.48 µs |
| Load from the page cache, and archive again (`BenchmarkLoadArchive`) | | 2.5 to 3.9 ms |

`go test ./test/scale -run '^$' -benchtime 1x -bench 'DenseServer$' -args -tombstone-count 25000` starts a real server. Its shards are sparse, and so are the summarized records of all but the first
1,300 journals, which the start must not read. Its peers are simulated, and it serves no read, so it builds no offset table.

My first run of it had holes in all journals. The start read 18,000 of them whole before it reached its limit, and kept arrays for their full size: 14 GB. A mostly unreadable file now frees that memory.

I ran the history checker for 300 s on a build that archives all but the last tombstone of every journal: 13 rounds of faults, over 21,000 loads, and no lost or returned photo.
Its 2 cores were saturated and shared with other tests. Many reads and deletes failed or were late, and I have not repeated the run to separate the causes.
The whole-cluster tests `TestSeeds` and `TestFileFaults` pass on that build. The simulation passes 1,500 seeds of each of its two scenarios with losses at run time.

## Costs, and what is not done

- A read of a photo that was deleted long ago loads the whole journal, 575 KB. A scan of many such IDs evicts other journals, and at most 64 loads run at once. Blocks that are sorted by key would make it one page.
- One hung disk can hold all 64 loads until it is taken out of service, after a minute. The other disks' loads are refused meanwhile.
- If a dense server's journal directory fails, its archived journals cannot move from memory. They catch up from their peers, as after a start without that disk. That catch-up is not measured at 75,000 volumes.
- After a start, the four parity members of a compacted volume, or of one with cancellations, each load its journal once for the photo count, in the background.
- The limit is a constant. It does not follow the machine's memory.
