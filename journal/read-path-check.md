# An independent check of the read path

A model that wrote none of the code reviewed it, and ran the history checker on a noisy machine. It found [K890](bugs/K890-https-burst-is-refused.md),
[K891](bugs/K891-slow-search-delays-a-failure.md) and [K892](bugs/K892-listing-judges-by-an-old-answer.md). No run had wrong bytes, a false 404 or a returned delete.

## Reads under faults

20 servers with TLS and all clients on 8 reserved cores, at 400 reads/s, with new seeds. Each count is of 5 rounds, and a row lists its runs in order.
The first column counts the reads that no outage excuses. The last counts all failed reads, also those of the outage.

| Fault | Reads | Failed | Over 2 s | Failures after over 3 s |
| --- | --- | --- | --- | --- |
| Packet loss | 16,535 | 0 | 0 | 0 |
| Slow links | 19,654 | 0 | 0 | 0 |
| Slow disk reads; slow reads and writes | 17,656; 16,781 | 0 | 0 | 0 |
| Restart on new ports before the masters | 18,531; 19,507 | 0; 0 | 0; 0 | 0; 0 |
| Total pause | 7,422; 7,137; 5,638 | 0; 176; 1 | 0; 0; 0 | 17; 63; 39 |
| Total partition | 8,167; 9,169; 7,325 | 5; 428; 17 | 1; 178; 7 | 39; 469; 161 |
| Restart on new addresses | 6,655; 9,247; 6,555 | 0; 241; 36 | 3; 495; 146 | 18; 491; 178 |
| Total power loss | 6,841 | 0 | 0 | 584 |

**The last four rows miss the target** ([K11](bugs/K11-reads-after-a-total-outage.md)). The sampled misses are at the end of an outage, at 80 to 99% busy cores, and failures took up to 4.9 s.
In a profile after a partition, TLS handshakes took 41% of the clients' CPU, half of them for HTTP, and 14% of the servers'.

The second and third runs have the second fix of K891, and mix all three faults in 15 rounds. The second ran beside an overload benchmark on other cores. Whether the build explains a part of their higher counts was not tested.
In one of its pauses the gateway failed 173 reads. Before the fix of K890 it had shed 135 after a restart, at about 100 reads/s: `isDiverging` can take CPUs that other processes saturate for its own overload.

The restart before the masters keeps one server's address. Where that server differed in each round, 83 reads failed, all in rarely used clients, whose addresses were then presumably all outdated.

With 9 of 20 servers killed, paused or cut, 4 of 3,388 failed reads took over 3 s, and at most 3.13 s. That covers the Go client, a server's HTTP API and the gateway.

## Masked shares

By reading only. A `read` token gets no bytes of another photo, or of a deleted one, from [`ReadShare`](bugs/K110-read-token-in-a-server-partition.md):

- The server finds the offset from the whole ID, and sends only a range that passes its checksums.
- Each mask occurs in two shares of one ring, so only the sum of all 10 is free of masks. That sum is the record.
- The label of a mask determines the bytes under it, because a generation is random and immutable. So repeated requests give no two-time pad.
- The label has the epoch, so the shares are those of 10 members of one epoch without a tombstone.

It is worth its risk: it is about 190 lines on standard primitives, and off the healthy path. **Its safety needs the third point.** Any future rewrite of a generation's bytes must change the label.
A corrupt source fails the whole call, and the next one may choose it again.

## Resumable ranges

Every attempt starts after its read, and a server replies only after its own barrier, also from its cache of ranges. The decoder refuses negative and overflowing ranges.
A record does not change with its generation, and the reader verifies the assembled one.

Photos of 1 to 12 MB were read beside compactions, moves, corrupt shards, kills, pauses, cuts, slow links and packet loss: 1,374 reads, and 874 in a cluster that started on f728bdf and had half of its servers upgraded.
None failed or took over 2 s, and none of 999 reads after a delete returned the photo.

**Not tried:** the failure times of the commands and of the S3 gateway, and a compaction aimed between two ranges.
