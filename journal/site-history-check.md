# A history of two sites under faults

A tester (a model) who wrote none of [the attachment](sites.md) or [the mirroring](mirroring.md) ran this before their release, with its own driver.

## Method

Each site had 3 masters, 16 servers and a gateway in a network namespace, with its own key, TLS and volumes of 2 MiB. One `bellstore-s3` on SQLite had the peer flags and `both-sites`.
nftables dropped the packets between the sites. About 100 requests/s went to both sites, through servers, gateways, the Go client and S3. Half of the uploads were `both-sites`.
A read followed each upload, and three followed each delete. All ran on 5 cores of a noisy machine, so the 2-second bound was not judged.

| Promise | Check |
| --- | --- |
| Exact bytes, no false 404, no deleted photo | Every read, against the times of the photo's upload and deletes |
| `site attach --wait` means what it says, and nothing stays unmirrored | Each site then returns every earlier photo to a client without a peer |
| A `both-sites` upload survives its site | The same at the survivor, after the other's disks are erased |
| The reported lag is not too low | The same for the last 20 uploads that are older than it |
| A listing is exact or fails | With and without the peer flags |

The faults were partitions (both ways, of one direction's packets or connections, and of the servers alone); killed, paused and wiped servers and masters; 7 to 14 servers of a site down; a paused site;
a restart of both; the loss of all logs of a mirror and of an origin; 7 wiped servers and a restore from the peer; servers without the flags; and seals, moves and compactions.
The driver followed the manual through the set-up under load, failover and failback (also with faults during both), a double detach, the S3 failover and the refill of a new site.

## Results

| Run | Requests | Found |
| --- | --- | --- |
| 1 | 34,811 | [K861](bugs/K861-status-of-a-site-that-serves-nothing.md). [K860](bugs/K860-listing-at-an-attached-site.md) was known |
| 2, stopped early | 42,019 | The first two limits below |
| 3, stopped early | 26,294 | [K862](bugs/K862-reimport-waits-ten-minutes.md) |
| 4, on the released code | 57,404 | The second limit below |

No run had wrong bytes, a false 404, a lost `both-sites` upload or a wrong listing. Deleted photos returned only during the deliberate double detach of running sites, as the manual says: 64 and 73 times.
Fourteen wrong combinations of flags, tokens and cluster IDs each gave an error that names the cause.

**Wrong guess:** that a cluster without a peer sees no change. The parser of `durability` refused any malformed query, such as `?name=100%.jpg`. It now runs only if the query has that word.

## Limits

- If both sites restart, and one has lost 10 servers that nobody has drained, its leader cannot know all volumes. It then confirms nothing, so the *intact* site serves nothing. Both statuses show it, and that of the damaged site names the remedy, which I did not run.
- A writable mirror skips a deleted needle, and may get its tombstone seconds later: if the delete failed, or preceded the first attach. A client without a peer then gets 503 instead of 404, which 7 photos did for 1.8 s after `site attach --wait`. The manual had claimed that each site "has the deletes" by then.
- A returning site takes uploads that neither site serves before the attach. Refusing them would also stop the uploads of a site that has merely restarted behind a partition.
- In a partition, `list` fails slowly: 10 s for the volumes, and up to 2 s for each unsealed mirror.
- After a change of leader, the lag counts from that moment, also in its metric.

**Not tried:** a delay or packet loss between the sites, more than 16 servers, photos above 300 KB, power losses, a PostgreSQL standby, and `reconcile` itself.
