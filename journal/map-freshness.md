# Map freshness

## Problem

A reader must return the right bytes within 2 s whatever it has cached, and 50,000 readers that are wrong
at once must not reach the masters. Expiry by timer fails both ways: a short lifetime floods the master,
and a long one leaves readers on dead locations. So no entry expires. A request names what it expects, the
wrong server replies with its route, and the reader asks servers, never masters, for routes.

All figures are from one run on a shared, heavily loaded 32-core AMD EPYC virtual machine, over loopback.
Counts and bytes are meaningful; times are only indications.

## On demand, or the whole map

`go test -run xxx -bench MapTraffic -benchtime 1x ./internal/router`: one cold reader, 30,000 volumes,
uniform reads, no moves. The first two rows change the constants in `internal/router/resolver/follower.go`.

| Policy | 5,000 reads | 60,000 reads |
| --- | --- | --- |
| Per volume on demand | 4,598 lookups, 2.7 MB | 25,917 lookups, 15.4 MB |
| Whole map after the first miss | 33 lookups, 5.1 MB | 450 lookups, 5.4 MB |
| Whole map after misses reach a fifth of the volumes (chosen) | 4,598 lookups, 2.7 MB | 6,873 lookups, 9.2 MB |

The lookups of the second row happen while the map is in transit. A route costs 600 bytes, and the map 170
bytes per volume: 5.1 MB, where the design assumed 2 MB (these placements also list 3 replicas). A reader
of 100 photos pays 60 KB on demand, 85 times less than the map.

The design's first choice was a snapshot at start. That makes `bellstore get` download 5 MB, and 50,000
readers 255 GB. The chosen rule fetches the map once the misses have cost about as much (3.6 MB and 6,000
round trips), which stays within twice the better policy's bytes in both columns. Changes are fetched only
after a further miss, because a poll per reader per second would be 50,000 requests a second beside
120,000 reads. reader-map.md replaces this benchmark and this threshold.

## Wrong is not the same as old

Keeping the highest epoch never recovers from a wrong entry at a high epoch. Keeping the last reply lets
one stale server undo every correction. The cache does a compare-and-swap instead: a "moved" reply replaces
the exact placement that the request was based on, whatever the epochs, and otherwise the higher epoch
wins. A read also tries the sources of every route that it has seen, so two servers that point at each
other cannot make it loop.

The first protocol told the coordinator one failed address. Two cases break that on paper: with swapped
addresses the right owner is on the address that failed, and with replicas or a move there are several
sources. The request now lists (ID, address) pairs.

## Wrong guesses that tests found

- **"If 5 members confirm the cached epoch, skip the search."** The other 9 cannot establish a later
  epoch, so this looked safe, and it spared the searches for an unreadable volume. With all 14 shards moved
  and all 14 former members on old maps, they all confirmed and the read failed. The shortcut is gone, and
  a rate limit bounds the searches.
- **"An empty list of sources means: do not redirect."** A wrong placement whose owner has no address gives
  an empty list too. Reads succeeded, but through the coordinator forever. The reader now always requests
  redirects.
- **"Grow a search every 50 ms."** On a starved machine 50 cold readers took 2 s and went back to the
  master. By that rule, 1,000 concurrent lookups at 300 slow servers send 300,000 requests. Now only 4
  searches of a process grow past a server that is merely slow, and the same case sends 2,196.
- **"Always finish the first round of attempts."** With 5 silent members each of 9 coordinators learned
  that in turn, and the read took 4.8 s to fail. A read now stops after 2 s once 3 coordinators have failed.

## Slow is not the same as silent

This departs from the design, in which every step follows a hedge delay alone. The alternatives were
rejected by reasoning and not built.

- Marking a server suspect whenever a hedge wins turns overload into 10 times the load.
- Forcing a hedge after a fixed time starts one 640 MiB reconstruction after another for a 64 MiB photo.
- Never forcing one breaks the 2 s bound once the budget is empty.

So a late reply starts a probe on another connection. Silence costs no budget and marks the address.
Slowness is hedged within the budget, and never for a record over 4 MiB. The reader does not know the size,
so the server refuses such a hedge. [Slow disks later changed that](degraded-reads.md#large-photos-beside-slow-disks). One silent member starts probes of all 14, so 4 paused members cost
two probe timeouts and not four.

Two more departures. A suspect server gets no range requests, so an unreadable volume costs no transfers.
It first got no direct reads either, and a starved client that had marked every server then failed all its
reads; it now gets them as a last resort. And a coordinator with a lease may
serve a replica's bytes, which keeps an unsealed photo readable when its last replica is a former member.

## End to end

`bellbench run workloads/random-faults.json`: 24 server processes and 200 readers through kills, pauses,
new and swapped addresses, old disks, corruption, moves and 18 s with no master, from the page cache. Of
197,588 reads none failed and the slowest took 469 ms, with 0 master lookups and 1.09 shard bytes read per
byte served.
