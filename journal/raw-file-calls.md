# Raw system calls for cached shard pages

This reverses the decision in [direct-reads.md](direct-reads.md#raw-system-calls) and [degraded-reads.md](degraded-reads.md).

## Problem

An ordinary system call in an idle Go process wakes the runtime's monitor thread. That thread then sleeps for 20 µs at a time, and hands the processor to
another thread if a call outlasts one sleep, as `sendfile` does. A cached read made four such calls: `cachestat`, `pread`, `fstat` and `sendfile`.
With the hand-offs, that was a quarter of the servers' CPU at 4,000 reads/s. A reconstruction pays for it on 10 servers.

A raw call wakes nothing, but if it waits for a hung disk, the whole process stops: at once if it runs on one processor, and else at the next garbage collection. That is why it was rejected twice.

## Options

A noisy machine: 30 servers and a driver on 8 cores, from the page cache, with the barrier disabled, so that only the read is left.
The driver's work is constant, so the closed-loop columns give server CPU divided by driver CPU, for two runs.

| Variant | 20 KB | 300 KB | Reconstruction | Server µs per read at 4,000/s |
| --- | --- | --- | --- | --- |
| Ordinary calls, first series | 1.35 / 1.33 | 0.82 / 0.81 | 8.06 / 8.03 | 278 |
| A timer slack of 300 µs for the monitor thread | 1.26 / 1.25 | 0.77 / 0.74 | 8.23 / 7.44 | 264 |
| Every call raw, without any check | 1.10 / 1.04 | 0.73 / 0.74 | 6.65 / 7.02 | 210 |
| The same, with `pread` and `sendmsg` below 64 KiB | 1.36 / 1.18 | 0.79 / 0.80 | | |
| Ordinary calls, second series | 1.38 / 1.55 | 0.82 / 0.79 | 7.75 / 8.53 | |
| Raw after `mincore` | 1.27 / 1.21 | 0.80 / 0.76 | 7.94 / 7.94 | |
| **Raw after `cachestat`** | 1.08 / 1.12 | 0.71 / 0.69 | 7.49 / 7.70 | |

- The timer slack is safe, but gains a third as much, delays the hand-off during a real disk read, and needs a privilege or a second `exec`.
- **Wrong guess: that copying wins for photos of 20 KB.** `sendfile` stays from 16 KiB.
- **Wrong guess: that the exact check is cheap.** `mmap`, `mincore` and `munmap` took 27 µs for 300 KB, which is most of the gain. `mincore` alone is cheap.

## Why a hung disk cannot stop the process

| A raw call could wait for | Prevented by |
| --- | --- |
| A missing page, or one whose read is in progress or has failed | `mincore` at most 1 ms before each `sendfile`, on a mapping that lasts as long as the descriptor. `preadv2` has `RWF_NOWAIT` |
| The journal, for the access time | `O_NOATIME` |
| The inode's lock on XFS, which a writer holds | Only installed shards use raw calls, and marking one as corrupt ends them |
| A remote server | Only ext4 and XFS |

The first version checked with `cachestat`, and paused a server beside a copy of its files ([K730](bugs/K730-hung-disk-paused-the-server.md)).
Two cases remain. Each needs a hung disk, and then costs a pause of one server, never a wrong answer: an eviction between the check and the call,
and a readahead marker that a scan has left, if the read that it submits finds the device's queue full or needs an uncached block of the extent tree.

## What it does not gain

A read from the device still blocks, and must: it is the usual read at 900 TB. In a profile of such reads at a low rate, the monitor thread was 16% of the CPU,
`fadvise` with the kernel's page allocation 13%, and `mincore` 5%. Uploads wait for `fdatasync` in the same way. Only `io_uring` would remove the monitor there.
We did not try it: many container runtimes forbid it, and `sendfile` through it runs on a kernel thread, whose wake-up costs as much.

## Roofline of a direct read

Without a barrier, a server now spends 80 to 86 µs on a cached read of 300 KB at saturation, and 34 to 36 µs on one of 20 KB. The reader spends about 120 and 30.
Of the server's share, `sendfile` with its loopback TCP work is about half, which no change in user space removes.
With TLS, AES-GCM and three copies replace it. Kernel TLS would remove two of them, but this kernel lacks it.
