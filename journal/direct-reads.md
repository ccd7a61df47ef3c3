# CPU per direct read

[congestion-control.md](congestion-control.md) has later measurements, and reverses the decisions on Reno and on the deadline timer.
[raw-file-calls.md](raw-file-calls.md) reverses that on raw file calls.

## Results

30 servers and the driver on 6 cores of an AMD EPYC virtual machine, from the page cache, every answer verified. The
systems ran in turn, three times. Other work on the machine changed identical runs by up to 2.5x, so the ratios are rough.

```sh
taskset -c 0-5 bin/bellbench compare --bellstore bin/bellstore --weed weed --nginx nginx \
  --measures healthy_reads,http_reads,replicated_reads --dataset-gb 1.5 --duration 3s
```

| Measure | bellstore | SeaweedFS 4.18, or nginx | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| Sealed reads/s, uniform | 12,160 / 11,421 / 15,217 | 2,363 / 2,323 / 1,836 | 5.2 | 5 |
| Zipf | 12,072 / 14,000 / 15,178 | 1,845 / 2,013 / 2,206 | 7.0 | 5 |
| Replicated reads/s, uniform | 13,778 / 15,831 / 16,572 | 6,401 / 8,067 / 9,446 | 1.96 | 2, missed |
| Zipf | 9,839 / 13,500 / 13,520 | 7,932 / 8,578 / 7,053 | 1.70 | 2, missed |
| Server µs per read against nginx, uniform | 278 / 288 / 223 | 131 / 148 / 130 | 2.1 | 1.3, missed |
| Zipf | 280 / 240 / 226 | 234 / 142 / 157 | 1.5 | 1.3, missed |

`taskset -c 0-5 go test -run '^$' -bench . ./test/readbench` runs 16 servers with 32 reads in flight. Two runs:

| Case | Reads/s | Server µs | Client µs |
| --- | --- | --- | --- |
| 2 KB | 24,668 / 40,364 | 125 / 81 | 82 / 49 |
| 300 KB | 9,919 / 13,130 | 258 / 215 | 250 / 198 |
| 20 MB | 202 / 164 | 8,919 / 9,006 | 15,841 / 21,677 |
| 300 KB, every master killed | 9,374 / 12,624 | 291 / 235 | 267 / 205 |
| 300 KB, an empty route cache for each read | 6,385 / 6,201 | 402 / 437 | 412 / 451 |
| 300 KB over TLS | 5,867 / 6,537 | 483 / 475 | 411 / 389 |
| 300 KB, one `bellstore get` process each | 247 / 294 | 2,976 / 2,445 | |
| The same over TLS | 34 / 96 | 60,000 / 13,429 | |

An uncached photo of 300 KB on average read 311 / 301 KB from the disk. We have not profiled the last two rows.

## Roofline

A direct read needs one `sendfile`, one copy out of the socket and one CRC-32C. We priced each part by its share of a
whole-system `perf` profile, in one run of each system (µs per read):

| Part | bellstore | nginx |
| --- | --- | --- |
| Server: `sendfile`, with the loopback TCP work that it triggers | 110 | 123 |
| Server: other system calls and context switches | 65 | 25 |
| Server: the rest, mostly user space | 101 | 10 |
| Client: `recvmsg` | 72 | 59 |
| Context switches per read, whole system | 3.8 | 0.7 |

With about 25 µs for the CRC, the limit is about 210 µs, or 29,000 reads/s on 6 cores. That run reached 11,650. The bytes
already cost what nginx's cost; the gap is the fixed cost of a request. Each process serves only 400 reads/s and starts
each with cold CPU caches: decoding the request takes 6 µs, and an index lookup that benchmarks at 2 µs takes 8. The
profile is flat. As shares of the server's CPU: the runtime's `sysmon` thread 9%, the scheduler and `epoll` 7%, reading the
request 7%, CBOR 5%, the index 4%, `fadvise` 4%, the deadline context 3%, sending lease polls 3%. Reaching 1.3x means
removing most of them, with an event loop outside the Go scheduler that serves cached reads. We did not build it.

## Changes kept

The driver does the same work whatever the servers do, so server CPU divided by driver CPU cancels most of the noise.
These figures are that quotient, from `bellbench run` in a closed loop on 30 servers, with the variants alternating.

| Variant | Direct read | HTTP read |
| --- | --- | --- |
| The runtime's defaults | 1.66 / 1.80 / 1.85 | 6.01 / 5.62 / 6.33 |
| `GOMAXPROCS` follows the CPU use (afc505e) | 1.44 / 1.34 / 1.42 | 4.63 / 4.27 / 4.24 |
| Only `GOGC` follows the CPU use | 1.71 / 1.66 / 1.66 | 5.09 / 5.30 / 5.02 |
| **Both (32068da)** | 1.37 / 1.46 / 1.44 | 4.05 / 4.19 / 4.14 |

Both against the defaults, with `bellbench compare --dataset-gb 2` on 12 cores of an otherwise idle machine. Setting
`GOMAXPROCS=12 GOGC=100` for the nodes restores the defaults.

| Uniform | Defaults | Tuned |
| --- | --- | --- |
| Sealed reads/s | 25,310 / 23,468 / 21,617 | 29,436 / 26,088 / 26,706 |
| Server µs per sealed read | 281 / 301 / 332 | 222 / 253 / 247 |
| Replicated reads/s | 25,284 / 28,380 / 23,770 | 30,598 / 28,999 / 28,606 |
| HTTP reads/s | 11,050 / 9,295 / 10,294 | 14,860 / 11,401 / 12,408 |
| Server µs per upload | 5,914 / 2,792 / 3,376 | 2,349 / 2,643 / 2,218 |
| Seal, MB/s | 671 / 1,004 / 840 | 985 / 919 / 880 |

- Fixed values would be simpler, but one processor caps a busy server, and a high `GOGC` inflates an idle one.
- The cost is a ramp of 100 ms per doubling. A 1.5 s repair ran at 81 / 84 / 96 MB/s against 148 / 103 / 91. The bad-day
  p99 on saturated cores was 496 / 249 / 60 ms against 406 / 373 / 350. [bad-day.md](bad-day.md) has the latency at a low rate.
- On the idle machine Zipf reads were 9 to 21% slower than uniform ones, with either setting. We suspected the spreading
  of viral photos, but one run without it was still 18% slower. This dataset's popular photos are large: a Zipf read
  averages 389 KB and a uniform one 297 KB.

**Exact disk reads (71a8c8f).** `sendfile` reads 64 KiB at a time, so the kernel sees a sequential scan. With this disk's
8 MiB readahead, an uncached 300 KB section read 1,306 / 1,373 KB. After `FADV_WILLNEED` on the section it read 299 / 332 KB.
`pread` needs no hint (304 / 298 KB). An uncached index page is still a second disk read, of 4 KiB; a full server uses about
280 MB of such pages. A blocked `sendfile` holds only its own thread: among uncached reads that took 7.1 ms on average, with
the cores saturated, cached ones took 3.2 ms (one run).

## Raw system calls

Tracepoints counted 16.3 system calls and 5.1 context switches per read on the servers, of which 2.7 were `nanosleep` and
1.5 `futex`. An ordinary system call in an idle Go process wakes `sysmon`. That thread then polls every 20 µs, and hands the
processor to another thread if a call outlasts a tick, as a `sendfile` over loopback does. A raw system call wakes nothing,
but it keeps its processor, so one that sleeps stops the process.

Each row adds one change to the row above. The four variants of ae89127 or its parent ran side by side on a 32-core machine that
ran nothing else, each with 30 servers, 1 GB and its driver on 8 cores drawn at random. The figures are the median and the range
of 6 runs of `bellbench compare`, with uniform reads from the page cache. The host disturbed the first run, which is the worst in each cell.

| Variant | Sealed reads/s | Server µs per read | Server µs per HTTP read | Reads/s, 2 servers killed | µs per upload |
| --- | --- | --- | --- | --- | --- |
| Ordinary system calls | 14,302 (9,552-15,763) | 308 (289-360) | 855 (811-1,158) | 9,152 (8,810-9,912) | 3,552 (3,443-8,444) |
| **Raw socket calls (089bdf8), larger free buffers (2cf593e)** | 15,990 (11,616-17,133) | 290 (274-338) | 875 (772-1,074) | 9,683 (8,538-11,231) | 3,306 (3,170-7,744) |
| A deadline timer only if the handler waits (ae50737) | 15,876 (12,947-17,388) | 286 (263-317) | 853 (743-1,260) | 10,009 (8,273-11,466) | 3,243 (2,991-7,286) |
| Cached index pages and sections of up to 1 MiB by raw calls (e7c55e1, 1bcdcac) | 16,684 (10,199-17,508) | 278 (267-334) | 811 (775-1,067) | 9,834 (8,241-11,318) | 3,184 (2,776-7,487) |

We kept the second row, which gives 12% more sealed reads. The lazy timer is within the noise. The raw file calls add 5%, but only
for cached photos, which are rare at 900 TB, and with them one hung disk could stop a whole server (see below).

An earlier series separated the other steps, in two groups that ran side by side (sealed reads/s):

| Group | Variant | Runs |
| --- | --- | --- |
| 1 | Ordinary system calls | 12,435 / 13,758 / 15,228 |
| | Raw socket calls | 13,061 / 14,333 / 14,850 |
| | And a free buffer of up to 4 size classes more | 13,871 / 14,633 / 15,264 |
| | Of up to 12 classes more | 14,168 / 14,635 / 14,771 |
| 2 | No raw file call | 13,145 / 13,649 / 12,963 |
| | Index pages | 13,104 / 13,222 / 13,234 |
| | And sections of up to 256 KiB | 12,627 / 13,671 / 13,518 |
| | Of up to 1 MiB | 13,591 / 14,676 / 14,121 |

- **Wrong guess: that copying would pay only for small photos.** At 256 KiB a third of the reads still woke `sysmon`.
- **`RWF_NOWAIT` is not enough.** On Linux 7.3 a miss returned `EAGAIN`, and 0.2 s later the page was cached: the call had submitted a
  read, which can wait for a full queue. `cachestat` therefore comes first, files use `O_NOATIME`, and sequential scans keep ordinary
  calls. Two cases can still submit a read: an eviction between the two calls, and a readahead marker that a scan has left. Neither
  waits for the data, but the submission can wait on a disk that is already hung.
- **A raw `sendfile` was rejected.** In a trial it halved the context switches, but it has no non-blocking form for the file, and
  `cachestat` counts a page whose read is still in progress.
- **Slowing `sysmon` was rejected.** A timer slack of 1 ms gave 2.8 context switches per read, and `GODEBUG=schedtrace`, which keeps it
  from sleeping deeply, 2.1. Both delay the hand-off during a real disk read, which is the usual read at 900 TB.
- **Costs.** The two copies are about 19% of the server's CPU. A server that is busy enough to amortize its wake-ups would do better
  with `sendfile` ([transport.md](transport.md)). An uncached read gains only the socket calls. While `sysmon` sleeps, nothing
  preempts a long computation until the next timer, at most 100 ms on a server.

1.3x of nginx is still out of reach. User space is 40% of the server's CPU, and no function in it has more than 2% by itself. CBOR
is about 7% in all; a hand-written codec would define each message twice, so we left it. A second trial of huge pages saved 4 to 10%
on HTTP reads in two runs, and nothing clear on direct reads.

## Changes rejected

| Change | Direct read | HTTP read |
| --- | --- | --- |
| None | 1.44 / 1.45 / 1.51 | 4.30 / 4.07 / 4.08 |
| Profile-guided optimization of the server | 1.46 / 1.54 / 1.38 | 4.29 / 3.86 / 3.98 |
| `SO_RCVLOWAT` set to the rest of the body, on both sides | 1.45 / 1.41 / 1.50 | 4.00 / 4.25 / 4.23 |
| 2 MiB socket buffers, on both sides | 1.61 / 1.40 / 1.39 | 4.09 / 4.12 / 3.97 |
| No deadline context per call | 1.43 / 1.47 / 1.40 | 4.12 / 4.22 / 4.11 |
| Huge pages for the heap and the code | 1.36 / 1.32 / 1.42 | 3.67 |
| Reno instead of BBR, set after the handshake | 1.74 / 1.69 / 1.73 | 4.45 / 4.77 / 4.56 |
| Reno, set on the listener | 1.24 / 1.26 / 1.25 | 3.83 / 4.20 / 3.98 |

- Reno on the listener saves 14%, presumably BBR's pacing timers. nginx pays for those too, and congestion control is the
  operator's choice for a real network, so the server leaves it alone.
- Huge pages gain about 6%, but need `madvise` calls on mappings that the runtime owns.
- We expected large page-cache folios to matter. Shards loaded by sequential readahead gave 1.38 / 1.36, and shards loaded
  photo by photo 1.40 / 1.43.
- klauspost/crc32 v1.3.0 has an AVX-512 CRC-32C but disables it as not significantly faster, so we did not try it.
- Two clusters side by side on the same cores do not cancel the noise: identical builds differed by up to 24%.
