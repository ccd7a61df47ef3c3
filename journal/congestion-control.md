# Reno between near peers, and the rest of a direct read's CPU

## Problem

A direct read cost a server 1.55x the CPU of nginx, and the local bad-day tail is CPU queueing. [direct-reads.md](direct-reads.md)
had found that Reno on the listener saves 14% on a host whose default is BBR, and had left the choice to the operator. But the host's
default also serves its traffic to the internet, where BBR is the better choice, so an operator cannot simply change it.

## Decision

Only a host whose default is BBR is affected, because CUBIC has no pacing timers to remove. There a socket starts with Reno. After the
handshake it returns to BBR, unless the peer is on loopback, or has a private address and a round trip of at most 5 ms.

- The order matters. Reno set after the handshake was worse than BBR in the earlier trial, presumably because the socket stays paced.
- An address alone is not enough: a VPN between regions has private addresses, and Reno recovers slowly from a loss on a long path.
- CUBIC needs `CAP_NET_ADMIN` unless the host lists it as allowed. Reno is allowed by default.
- Not measured: lossy links, incast on a real switch, and Reno's slow start after an idle period, which adds round trips to a large reply.

## Measurements

`bellbench compare --measures healthy_reads --servers 20 --readers 20 --concurrency 64 --dataset-gb 0.6 --popularity uniform`, from the
page cache, in clear text. One build with a switch for each change. The six variants ran side by side, each on 5 cores drawn at random
from a 32-core virtual machine, 6 times. The host took CPU time away in 4 runs, and identical runs differ by 2x. The driver does the same
work in each, so the last column is the steadiest. Each row adds one change. Medians and ranges:

| Variant | Reads/s | Server µs per read | Server CPU / driver CPU |
| --- | --- | --- | --- |
| BBR | 8,470 (6,430-10,875) | 327 (269-419) | 1.59 (1.42-1.72) |
| **Reno** | 10,906 (5,595-14,433) | 226 (173-377) | 1.19 (1.14-1.26) |
| **The [offset table](offset-table.md)** | 9,353 (5,723-18,476) | 240 (131-353) | 1.20 (1.10-1.31) |
| **A deadline timer only if the handler waits** | 11,551 (8,614-16,609) | 208 (147-268) | 1.09 (1.05-1.16) |
| Packed integers in place of CBOR for `Read` | 13,207 (6,869-22,917) | 184 (104-309) | 1.07 (1.00-1.17) |
| nginx, with the host's BBR | 12,208 (8,185-13,987) | 185 (165-212) | |

- The bold rows are kept. Together they cost 1.13x nginx by the medians, and 0.88x to 1.50x by run. **nginx ran with BBR**, and would
  presumably gain from Reno too. On a host with CUBIC only the timer helps.
- The timer was rejected once as noise. It is now 3.7% of the profile, because every client request has a deadline. The 9% in the table
  is more than that explains.
- **Wrong guess: that CBOR was worth replacing.** It is 5.4% of the server's profile. A second series of 12 runs each gave 182 µs (135-205)
  with CBOR and 190 µs (114-205) without. The trial was discarded, since it would add a second message format.

## What remains

Shares of the servers' CPU in a `perf` profile of `test/readbench`, 300 KB, with Reno and the table, before the timer change:

| Part | Clear text, 220 µs | TLS, 615 µs |
| --- | --- | --- |
| `sendfile`; or `pread`, copies and `sendmsg` | 34% | 35% |
| AES-GCM | | 23% |
| The runtime's `sysmon` thread, and waking it | 14% | 10% |
| The scheduler and `epoll` | 10% | 5% |
| Reading the request, and sending the reply's header | 8% | 4% |
| CBOR | 5% | 3% |
| `cachestat`, the `pread` of the record's header, and `fstat` | 7% | 4% |

The two profiles ran on a loaded machine, so only their shares count. `sysmon` goes away only with a raw `sendfile`, with which one hung
disk could stop a whole server. Under TLS, two of the copies are inside `crypto/tls` and its batching. Kernel TLS would remove them, but the
kernel used here lacks it. In the client, the socket calls and the CRC are 72% of `Get`, and no other part exceeds 4%.
