# Request IDs, Server-Timing and the log of slow requests

## Problem

A read that took 1.2 s left no trace on any node. Histograms show that some reads are slow, but not which server or disk they waited for.

## Decision

[docs/slow-requests.md](../docs/slow-requests.md) describes the result.

- **The transport records the calls**, for any context with a trace. The router only copies the ID into its request. Uploads, deletes, lookups and ranges are
  then covered by the same few lines, and a change of the planner cannot lose them.
- **The ID travels in the integer that `Read` had reserved.** A server of f728bdf ignores it, and sends no timing. A reader of f728bdf sends none, and gets no surplus bytes.
  Earlier readers sent a timestamp there, so an ID has its highest bit set. `ReadRange` has no such field, so a source's line has no ID.
- **Each node logs what only it knows**: the HTTP node its calls, the owner its directory and the peers that it awaited, the coordinator its sources.
  The header is public, so it has durations and no address.
- **Three rate limits**, for slow requests, those over a second, and failures. With one, a burst of reads of 110 ms would hide the read of 1.2 s.
- **The node always generates the ID.** A caller's own is only logged. Echoing it would need a string on the wire, and would let callers forge each other's IDs.
- Error messages name a photo by its volume and key. The log removes the key.

Rejected: OpenTelemetry, whose spans need a collector before an operator can use them, and a cause string in each reply, which would show paths to anonymous readers.

## Cost

A trace with its two headers takes 0.63 µs and 4 allocations (`BenchmarkHealthyRequest`), against over 200 µs for the rest of an HTTP read. The owner reads the clock a few times more.

## Trial on real processes

14 servers, with photos of 300 KB read through one of them by `curl`.

| Fault | The slowest response | The log |
| --- | --- | --- |
| One server paused | `failover;dur=100.47, total;dur=110.06` | `Read on` that server: `no reply after 108.8ms` |
| Four paused, and a fifth disk limited to 1 MB/s | `reconstruction;dur=940.10` | The coordinator has `ReadRange on` the fifth: `ok after 166.8ms`, beside three of under 1 ms |

The slow server logged `slow range read` with its directory. The trial found two faults. JSON logs print a duration in nanoseconds, so the lines now hold text.
And a list of the 4 longest calls held only the 4 paused servers, and not the slow one that the decode had waited for, so each result now has its own 4.

The log also found a fault of the read path on its first bad day: [trees on a fast link](reconstruction-cost.md#the-tree).

**Limits.** An error reply carries no timing, so a 404 has only `queue` and `total`. A slow upload names its primary, but not the replica that the primary waited for.
