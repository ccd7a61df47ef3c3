# K730: a hung disk paused the whole server

**Trigger.** Without TLS, the reads of one disk hung while another program, here `dd`, was reading a shard from it. A client then asked for a photo in the pages that `dd` waited for.
On real processes, 3 of 4 such servers answered nothing, not even `/healthz`, for the rest of the hang (4.4 to 6 s), each with a thread in `sendfile`.
A lightly loaded server runs on one processor, so the pause needed no garbage collection. A hang alone, or beside 100 evictions a second, paused none of 8 servers.

**Cause.** A [raw `sendfile`](../raw-file-calls.md) followed `cachestat`, which counts a page from the start of its read. A flag remembered the descriptor's own readaheads and failures.
It could not know those of another program, of an earlier process, or of a descriptor that the cache had closed. The window was thus the whole hang, and not a millisecond.

| Option | Result |
| --- | --- |
| Ordinary calls | Safe, but gives up about a quarter of a server's CPU for cached reads in clear text |
| Raw calls only while the device's scheduler is idle | Not built: it narrows the window, and still trusts `cachestat` |
| `mmap`, `mincore` and `munmap` for each call | Exact, but measured earlier as costing most of the gain |
| **`mincore` on a mapping that lasts as long as the descriptor** | Exact, and the flag is gone |

Microseconds per check in a single-threaded C loop, on a noisy machine:

| Range | `cachestat` | `mincore` | With `mmap` and `munmap` |
| --- | --- | --- | --- |
| 20 KB, pages from a write | 0.2 | 0.5 | 2.1 |
| 300 KB, pages from a write | 0.2 | 0.4 | 2.1 |
| 20 KB, pages from a read | 0.4 | 1.3 | 4.2 |
| 300 KB, pages from a read | 1.6 | 4.5 | 6.5 |

A mapping is made at a file's first `sendfile`, so a server with TLS has none. All mappings share 128 GiB of address space, and further files use ordinary calls.

**After the fix**, none of 16 servers took more than 30 ms for `/healthz`: 8 beside `dd`, and 8 with the readahead markers of an earlier `dd`.

**Test.** `TestPagesThatAnotherDescriptorReadsAreNotResidentUntilTheyArrive` failed 5 of 5 runs without it.
