# TLS handshakes: their cost, and pacing that did not help

Bursts of dials seemed to be the common cause of [K780](bugs/K780-https-overload.md), of [K11](bugs/K11-reads-after-a-total-outage.md) and of failed reads after a load step.
**No change of this study was kept**, but [a later one](#newest-first) built on it. All figures are from a noisy machine, whose load average was 40 to 80, with one run each unless several are given.

## Cost

`transport.BenchmarkDial` times both ends of a dial and its first call on one core:

| Dial | µs, in 2 runs |
| --- | --- |
| Clear text | 77, 78 |
| Full handshake | 997, 919 |
| Resumed | 692, 716 |
| Resumed, with X25519 alone | 467, 486 |

So certificates are about 250 µs, ML-KEM 230 µs, and X25519 with the rest of TLS 400 µs. `crypto/tls` has no resumption without a key exchange.

- Nodes and Go clients resume their sessions per address. Ticket keys belong to one process, so no session resumes on another server or after a restart.
- Ticket keys derived from the cluster key would save at most 27%, and only on the first dial of each server. The client gets most of that, because it skips the verification.
  They would need one key per CA, so that a rotation revokes them. That was not built.
- Dropping ML-KEM would save a third, and expose recorded traffic to a future quantum computer. It stays.

## What causes a dial

- A canceled multiplexed call keeps its connection. A canceled pooled call keeps it if a reply of at most 516 KiB starts within 5 s, and its body takes under 100 ms.
- Whole photos are pooled, so a slow reply does cause a dial beside an open multiplexer. After a slow dial, a client runs one at a time per address.
- An `http.Transport` dials for each request that finds no idle connection, and finishes that dial after another connection has served the request.

## HTTPS at 4 times the peak

With 3 cores, the driver of `https-overload-4x.json` saturates: it started reads over 1 s late. So these runs put the 16 servers on 1 core and the driver on 4, with 250 reads/s, and 3,000 more for 5 s.

| Version | Reads/s in the overload | Recovery within 4 s |
| --- | --- | --- |
| Unchanged | 0.4 | No |
| RPC dials name themselves in ALPN, and are not paced. All further rows have this | 6 | No |
| Close a handshake that has waited 1 s while reads are shed | 8 | No |
| The same, and pace from a socket delay of 8 ms, without shedding | 24 | No |
| The same, and at least 32 ms between handshakes while reads are shed | 10 | No |
| The same, and 32 waiting handshakes start the shedding | 9 | No |
| The same without closing any | **421** | No |
| The same with the newest first, and 32 ms also for those left after the shedding | 98 | No |
| The same, and waiting handshakes prolong the shedding | 130 | **1.75 s** |
| The same, but 32 ms only after a wait of 1 s | 21 | No |
| The same, but pacing starts only with the shedding, as today | 15, 7 | No |

- The queue is in the client. Its few connections are a closed loop that never fills a server's slots, so the server refuses little, and the client keeps dialing. Only refusals empty that queue.
- Closing a waiting handshake is worse than leaving it: its request fails over, and dials again.
- 6,000 to 14,000 handshakes still wait when the load ends. They then start together, and the overload returns. Newest first, with a slow rate for the rest, prevented that.
- **Wrong guess:** that the servers' own dials, which wait behind those of HTTP clients, cause the collapse. Exempting them gave 60 against 46 reads/s on 2 cores.
  Independent Go clients beside the overload failed 345 and 347 of 450 reads, against 348 and 347.
- The two versions that gained shed as soon as 32 handshakes wait on busy CPUs. That also describes a harmless burst ([K890](bugs/K890-https-burst-is-refused.md)), and they would slow clients without keep-alive.
  Neither case was measured, and no gain was repeated, so they were left out. The next attempt should start from newest first.

## A load step

On 300 machines, a sixfold step failed over 50 reads of the first 10 s at 5 of 150 drivers in one run, and at 2 in another. Those drivers had started their reads 16 to 118 ms late on average, against 0.3 and 1.1 ms at the median driver.
So their own processes were short of CPU time. No profile shows whether handshakes or the host took it.

Locally, one driver on 3 cores stepped from 300 to 1,800 reads/s of 8 KB, on 16 servers with 2 cores. Other work shared those cores.

| Clients, which start without connections | Failed, of 9,000 added reads | Handshakes | Mean start delay |
| --- | --- | --- | --- |
| 300 with one pool | 0 | 1,600 | 0.2 ms |
| 100 independent | 5,282 | 11,700 | 1.3 s |
| 300 independent | 6,953, and 8,568 on a later commit | 21,600 | 1.3 and 1.6 s |
| 300 independent, in clear text | 5,916 | | 3.6 s |

The first, second and fourth rows and the 6,953 include the ALPN variant. This is the [cold start](connection-model.md) of many clients in one saturated process, and **it does not need TLS**.
After a warm-up of 8 s, 100 independent clients failed none of 6,000 added reads, and 2 of the 2,700 others, before the step.

**Next.** Those clients made 4 to 7 handshakes per server. In the profile of the warm run, dials took 41% of the driver's CPU time, and half of that opened multiplexers, which a client needs for probes and lookups.
A probe could use an idle pooled connection instead. That was not tried.

## Newest first

These runs of `https-overload-4x.json` have the servers on 2 cores, the driver on 4, and [no prediction](http-admission.md#shedding-without-a-prediction). Bold runs did not recover.

| Version | Goodput |
| --- | --- |
| The old pacing | 41% |
| Newest first, at least 32 ms apart, closed after 2 s; dials of nodes are exempt | 72%, 95%, **7%** |
| The same without the minimum interval | **4%** |
| Not closed, and no read waits for a slot while handshakes arrive | 71%, 95%, 55% |
| The same without the exemption | 26%, 93%, **7%** |
| The same, but reads wait | 64%, 50%, **4%** |
| The same, with the minimum only for 100 ms after a refusal | 11%, 8%, 69% |
| The same, with a fixed interval of 32 ms | 35%, 65%, 40% |
| As committed, at 3,800, 6,400, 7,300, 8,300 and 9,000 offered reads/s | 55%, **2%**, **3%**, **15%**, **28%** |
| Before all of this, at 5,000 | 39% |

The chosen version is the fourth, with an interval that shrinks with the number of cores, and a minimum that ends 0.5 s after the last refusal, so that idle CPUs take the rest.

- The result follows the offered rate. Of the 7 runs that offered over 6,000 reads/s, none reached half of the peak. The runs are too few and too noisy to rank the variants, or to prove a gain over the old pacing.
- In a traced collapse, the servers were up to half idle, and received about 150 requests and 5,000 dials a second. The driver generates keys for each dial, and starves its own connections. No server can prevent those dials without a connection on which to refuse.
- A handshake that only waits still costs an accept. Parsing its ClientHello first, in `GetConfigForClient`, brought that to about 200 µs, so the server searches the first 512 bytes for the nodes' ALPN name instead.
- **Rejected without a run:** giving handshakes a lower priority than reads before the shedding. A cold closed loop would then dial for each request, and never get its connections.
- Clients without keep-alive were not measured. While reads are refused, they get about 16 handshakes a second per core.
