# The memory of connections

It fixes [K1060](bugs/K1060-lookup-replies.md) to [K1064](bugs/K1064-form-headers.md), [K1068](bugs/K1068-idle-connections-evict-a-download.md) and most of [K1071](bugs/K1071-anonymous-calls-and-map-encodings.md).
All figures are from a machine with a load average of 60 to 125, with one run each unless several are given.

## Problem

Only photo bodies were charged to the memory limit. Testers found five other things that a caller could make a node hold, and each took it past 1 GiB.
A limit for each would have left the sixth open: any bound per connection, times 131,072 connections, exceeds the machine.

## Decision

Each accepted connection has an account (`transport.memoryAccount`), and whatever allocates for it charges that first. The sum is `admission.ConnectionMemory`.

| Part | Why |
| --- | --- |
| A charge is two atomic additions, and never waits | A `Reservation` costs an allocation and three acquisitions of one mutex. A connection that waited would also keep what it has |
| Connections have one share, and borrow the unused photo memory | A fixed part small enough for 1 GiB would hold 7,000 clients. Reservations ignore connections, so the order of the pools, which rules out deadlocks, is unchanged |
| The charge that passes the limit evicts, under the mutex of the set | Other chargers queue behind it, so a flood cannot outrun the eviction |
| One scan of all connections frees a sixteenth of the limit | The sample of 64 that serves descriptors would miss 14 large holders among 10,000 |
| The order is memory × (time without progress + 100 ms) | Size alone evicts downloads before idle connections. Time alone evicts all idle clients before a new large holder. The 100 ms stop a large holder from hiding behind probes |
| Progress is the start or end of a request, or 16 KiB | Single bytes must not keep a connection |
| Requests with progress in the last 10 s keep half of the limit, in the order of their transferred bytes per charged byte ([K1442](bugs/K1442-costly-headers-evict-downloads.md)) | A socket takes a slow client's bytes in bursts of 256 KiB, so such a download looks worse than a new idle connection |
| Nodes, the peer site and operators have no account | Their messages have megabytes, and would evict all clients. And everything that is charged can be evicted, so no scan is in vain |
| An eviction cancels the connection's context | Its handlers would otherwise keep the memory that has already changed hands |
| A client's TLS copy buffer moved from `ReplyPool` to its account | One multiplexed connection could fill that pool, and other readers then waited 500 ms for its eviction |

Some memory is inside libraries, and is charged by what enters them:

- **`net/http`** parses a header before any handler runs, so the connection's `Read` charges its bytes, lines and commas. It may parse a pipelined header from its buffer without a read, so the charge of the last read outlives its request.
- **`crypto/tls`** grows its record buffer to the size that a record's header claims. That size is the length of the slice that it passes to the socket. Bytes that have yielded no plaintext are a partial handshake message.
- **CBOR** allocates at most one element for each byte. `test/worstcase` fails if an element of a client's request exceeds the charged 32 bytes.
- **Recursive parsers** grow a stack that the connection then keeps, so they run only on signed input, or on a goroutine of their own ([K1280](bugs/K1280-nested-json-grows-stacks.md)).
- **A reply** has no size before it is encoded, so it is encoded before it waits for the connection. That is the one charge that follows its allocation, and nothing blocks between them.

## Charges and measurements

`transport.BenchmarkConnectionMemory`, in KB per connection. The measured value includes the dialing side's socket, about 1 KB.

| Connection | Heap and stack | Charged |
| --- | --- | --- |
| Idle RPC, clear text | 11.2 | 10.2 |
| Idle RPC, TLS | 17.4 | 18.4 |
| Idle HTTPS | 26.4 | 33.3 |
| 16 KB of a ClientHello | 42 | 358 |
| 700 pipelined fields | 82 | 128 |
| 40 pending calls of 1 KB | 548 | 2,605 |
| An unread file, by TLS | 1,228 | 1,247 |
| An unread reply of 2 MiB | 2,119 | 2,148 |

## 50,000 clients

They need 880 MiB with TLS, which does not fit in 1 GiB beside photos and the cache. The default keeps about 32,000, and closes the longest idle.
At the design's one read per 125 s for each client and server, a third of the reads then dial, about 140 handshakes per second and server. `--extra-connection-memory 1GiB` keeps all.
These are computed from the table: a process on the test machine may open only 20,000 files.

Rejected: a default that follows the machine's memory, which breaks the promise of 1 GiB, and taking the room from `GOMEMLIMIT`, which operators raise for indexes.

## All reproductions at once

The node ran on one core in a cgroup of 1 GiB. The scripts of K1060 to K1066 repeated on a second core. The other 14 nodes and an open-loop client, at a third of the measured peak with photos of 300 KB, shared a third.

| Node | Duration | Peak resident memory | Failed reads | p99 | Failed scrapes |
| --- | --- | --- | --- | --- | --- |
| Server, without the class `RoutedSearch` | 60 s | 305 MiB | **7,542 of 19,786** | 0.19 s | **2 of 30** |
| Server, 3 runs | 60, 100, 80 s | 694, 741, 765 MiB | 0 of 106,577 | 0.28, 2.2, 1.1 s | 0 of 225 |
| Gateway | 100 s | 787 MiB | 0 of 38,569 | 0.10 s | 0 of 96 |
| Master, with a Go client | 60 s | 216 MiB | 0 of 16,158 | 0.01 s | 0 of 54 |

The slow runs had a saturated core: a quarter of it decoded lookups, and an eighth ran handshakes. [Evidence of load](load-evidence.md) explains the first row.

**Wrong guess:** that charging makes a limit on header fields unnecessary. At 300 headers of 5,400 fields per second the server stayed at 795 MiB, but its core was saturated, probably by marking 500 MB of maps, and 2,180 of 7,272 reads failed.
With the limit of 256 lines it used 216 MiB and 45% of the core, and failed none. Bytes are not the only cost of memory.

**Wrong guess:** that a generous charge is harmless. It evicted ordinary uploads ([K1440](bugs/K1440-slow-uploads-are-disconnected.md)), and gave a caller a lever on others. Libraries also keep strings after a request ([K1441](bugs/K1441-idle-connections-retain-strings.md)).
The runs above preceded those fixes. After them:

| Node | Peak resident memory | Failed reads | p99 | Failed scrapes |
| --- | --- | --- | --- | --- |
| Server, 2 runs | 453, 402 MiB | **532 of 42,776**; 0 of 33,226 | 2.8, 1.7 s | 0 of 171 |
| Server, with only the original scripts | 488 MiB | 0 of 33,030 | 0.8 s | 0 of 84 |
| Gateway | 279 MiB | 0 of 24,041 | 0.06 s | 0 of 77 |
| Master | 219 MiB | 0 of 11,975 | 0.01 s | 0 of 46 |

All other runs added a second copy of the script of K1061, with lookups just below their limit. The 532 reads timed out in the server's windows while its one core was saturated.
So memory no longer fails a read, but these scripts, repeated without a pause, use nearly all the CPU time that the client leaves of one core.

## Cost

Alternating runs of 0.5 s on one core, as the median of 5, in µs for both ends. The differences are within the noise. No path has a further allocation or system call; an HTTP write takes an uncontended mutex of its connection.

| Benchmark | Before | After |
| --- | --- | --- |
| `transport.BenchmarkCall/empty` | 16.9 | 15.3 |
| `transport.BenchmarkCall/file/300000` | 53.0 | 49.2 |
| `transport.BenchmarkCall/TLS/300000` | 377 | 290 |
| `httpapi.BenchmarkRead` | 103 | 98 |

## Limits

- **CPU time is not shared fairly.** A flood of handshakes or calls that saturates the cores is an overload like any other, and while HTTP reads are shed, a scrape on a new TLS connection waits among the paced handshakes.
  A flood of about 1,000 connections of 8 kinds per second, on one core, failed 5,152 of 10,744 reads and 3 of 9 scrapes, at 770 MiB.
- A stalled request counts as running for 10 s, so stalled requests can displace idle connections down to half of the limit. Those clients dial again.
- **The kernel's socket buffers are not charged.** A stalled connection can hold 512 KiB of unsent bytes and its receive buffer. cgroup v2 counts those toward the limit; the test machine has v1, which does not, so this is untested.
  A periodic `SO_MEMINFO` of the active connections could charge them. It would have to apply only in such a cgroup, or it would abort slow downloads that cost the process nothing, and it would miss the sockets that the node has closed.
