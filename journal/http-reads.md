# HTTP reads through any server

## Results

The commands, the machine and its noise are those of [direct-reads.md](direct-reads.md). The target is 3x.

| Reads/s | bellstore | SeaweedFS 4.18 | Ratio of medians |
| --- | --- | --- | --- |
| Uniform | 7,693 / 6,286 / 6,421 | 2,363 / 2,323 / 1,836 | 2.8, missed |
| Zipf | 5,729 / 6,115 / 8,201 | 1,845 / 2,013 / 2,206 | 3.0 |
| Uniform, with `Bellstore-Time` | 6,306 / 6,168 / 7,366 | as above | 2.7, missed |
| Zipf, with `Bellstore-Time` | 6,386 / 8,465 / 6,820 | as above | 3.4 |

Server µs per request, in two runs of `./test/readbench`:

| Request | 2 KB | 300 KB | 300 KB over TLS | 20 MB |
| --- | --- | --- | --- | --- |
| `GET` | 590 / 239 | 1,011 / 796 | 1,267 / 1,510 | 44,100 / 27,812 |
| A range of 1,000 bytes | 655 / 457 | 910 / 526 | 1,274 / 1,558 | 17,412 / 26,830 |
| `HEAD` | 648 / 655 | 284 / 360 | 443 / 855 | 718 / 602 |
| `If-None-Match`, 304 | 373 / 548 | 463 / 524 | 641 / 596 | 653 / 459 |

## Roofline

The receiving server must verify the whole photo before it sends a byte, so it cannot splice one socket to the other. In a
profile of 885 µs of server CPU per read, the owner's `sendfile` took 92 µs, receiving the body 58, verifying it 37 and
writing the response 84. Those 270 µs are the limit. The other 70% is fixed cost: two mostly idle processes wake with cold
CPU caches, and `net/http` starts a goroutine for each request. That is why a 2 KB photo costs about half as much as a 300 KB one.

## Changes

- **Sizing the runtime to the load** cut the server's CPU, relative to the driver's, by 25 to 35%. See [direct-reads.md](direct-reads.md), which also
  has the rejected socket options.
- **`HEAD` and 304 read only the needle header (03a091b).** Photos are `no-cache` by default, so each hit in a CDN is a
  revalidation. These requests took the path of a range, and so the cost of that row. The request is still `Read`, with
  one flag, so it passes the same lease and journal checks, hedges and redirects. The header has its own checksum and
  names the photo. Answering from the ID alone would confirm deleted photos. If the owner is down, the coordinator still
  reconstructs and sends the whole photo.
- **One `writev` per response** gained nothing. `net/http` writes its first 4 KiB separately; merging the two writes gave
  4.10 / 4.12 / 4.10 in server CPU per driver CPU, against 4.30 / 4.07 / 4.08. With raw system calls it again
  showed no gain, on a busy machine.
- **Raw system calls** cut the servers' CPU from 855 to 811 µs per read, which is within the range of the runs. See
  [direct-reads.md](direct-reads.md#raw-system-calls).

## Not built

- **Ranges cut by the owner.** The ID has one checksum for the whole photo, so some server must read all of it. Doing
  that on the owner would save the transfer, but needs a second checksum on the wire. It would matter if clients
  fetched large photos in many pieces.
- **A peer's clock instead of a sync.** Without `Bellstore-Time`, a server that holds the photo itself polls 13 peers.
  A first run showed 858 µs against 536 with the header, but the alternating runs above show no clear difference. On the
  idle machine the header gave 15,736 / 11,260 / 13,834 reads/s against 14,860 / 11,401 / 12,408. With 300 servers a tenth
  as many reads are affected, which does not justify a change to the lease rules.

## The gateway

`bellbench compare --measures http_reads` and `gateway_reads`, with 20 servers, the gateway and the driver on 5 cores, 0.4 GB from the page
cache, uniform, with Reno. The two ran side by side, 6 times. The CPU includes the gateway's. Medians and ranges:

| Path | Reads/s | Server µs per read |
| --- | --- | --- |
| Any server, without `Bellstore-Time` | 2,263 (1,936-3,473) | 1,828 (1,179-2,150) |
| Any server, with it | 7,965 (7,107-8,271) | 449 (436-517) |
| One gateway, without it | 6,120 (5,425-9,463) | 592 (376-654) |

- **Wrong guess: that the gateway would use less CPU in all.** It makes the same two transfers as a server, and it was slower than servers that get the
  header. Its profile is 58% system calls and 8% CRC, with nothing else of note; we did not find the cause of the difference. Its gains are that
  the storage servers pay only for a direct read, that callers need no header, and that no read depends on one server.
- A read without the header now always waits for a sync, which is why the first row is far below the figures at the top of this page.
- **The gateway withholds its key** unless it checks tokens itself. If it always read as a node, one forgotten `--require-read-token` would
  publish a private cluster. The cost is that such a gateway cannot decode a photo itself when no member can coordinate.
- It has no flag for uploads or deletes. They gain nothing from it, and it would have to hold a credential that can destroy photos.

## The distance to the floor, with the read barrier

From a noisy machine, with 300 KB from the page cache. A gateway spends 215 to 230 µs on a read:

| Part | Share |
| --- | --- |
| Sending the response: the kernel allocates, clears and fills pages | 31% |
| Receiving the photo, and the requests | 28% |
| CRC-32C | 8% |
| Sending the request | 5% |
| `net/http`, the router, contexts and the scheduler | 28% |

Without any barrier, a read through the gateway costs 110 µs on the owner, 225 in the gateway and 115 in the HTTP client. That is 450 µs, against 210 for the Go client,
so the gateway can reach about half of the direct rate. Verification before the first byte forces the two copies. An HTTP parser of our own could save at most 60 µs, and we did not write one.

- **Kept: merging the TLS records of a response.** RPC replies had it, but HTTPS made one system call per 16 KiB. Server µs per read were 930 / 899 / 761 before
  and 804 / 845 / 1,132 after; the host disturbed the last run, in which the client's CPU rose as much.
- **Rejected for the third time: one packet for the header and the body.** With `MSG_MORE` the gateway took 231 / 227 / 224 µs, against 227 / 222 / 214.
- **Not built: `splice` from the owner's socket to the client's, with `tee` for the checksum.** It would save the 17% that allocate and fill the response, but not under TLS.

A later profile of a saturated gateway, with [admission](http-admission.md), found the same floor: 55% in system calls, of which 20% copy the photo from the owner's page cache, 9% for the checksum, and 2% for the admission.
No Go function has over 4%. Removing all Go code but the checksum would save about a third of the gateway, and a sixth of a whole read. The 3x target needs a fifth, so nothing was changed.
