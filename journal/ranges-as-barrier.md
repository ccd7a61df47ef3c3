# A reconstruction's ranges as its read barrier, and the barrier beside the disk read

## Problem

A coordinator polled its peers, waited, and then asked 9 of the same peers for ranges, each of which checks its journal anyway.
A direct read also waited for its polls before it touched the disk. Both put a round trip in series that the safety argument does not need:
only the *reply* must follow the barrier.

## Decision

`photoservice/barrier.go` does the work first, and passes the barrier before it answers.

| The read | Its barrier |
| --- | --- |
| Direct | Polls, sent before the disk read |
| Starts a decode | The ranges, if 7 sources in distinct slots report one nonzero epoch. Otherwise polls, after the decode |
| Joins a decode, or hits the cache | Its own polls, because those ranges may be older than it. If they fail, a decode of its own |
| Finds no index entry | Polls, and then a second lookup. The barrier may bring a newer placement |
| Is refused as overloaded, busy or too large | None. The refusal says nothing about the photo |
| Decoded by a client | 10 sources at one epoch, as before. A client has no boot check, and 10 tolerates 4 duplicates without one |

The boot check needs no new code: the transport refuses the reply of a superseded process. `ReadRange` is unchanged, so sources of f728bdf are witnesses.
A sum now lists the slot and epoch of each leaf. An inner node of f728bdf lists none, so its group does not count, and the coordinator polls.

The first read of a photo now runs the decode on its own goroutine. `singleflight` could not tell that read from those that joined,
needed a goroutine and a string key, and left every shared record to the garbage collector.

## Options rejected

- **Ask further sources until 7 agree.** A range costs as much as many polls, and the case arises only during an epoch change or a catch-up.
- **Poll beside every decode, in case the ranges fall short.** That is the old cost.
- **Let a joining read use the ranges that are requested after it.** It needs a time per range. Joins are rare unless a photo is viral, and then the polls are shared.
- **Answer a local tombstone without a barrier.** It would be safe, but deleted photos are not worth an exception to the invariant.

## Tests

We planted 13 bugs, one at a time, and `photoservice/barrier_test.go` and its neighbours caught each: a joined decode or a cache hit that counts as a barrier,
6 witnesses, zero or mixed epochs, no boot check, no veto, an absence without a barrier, no second lookup, and others.
The simulation counts every range that any server could ever return after a delete, and fails if 7 of them agree.

**A surprise:** the router's tests used a failing barrier to stand for any slow or refusing server, and three of them failed once coordinators stopped polling.
The test double now applies those faults to a coordinator's reads too.

## Measurements

From a noisy machine. The median of one read at a time from evicted files, on a virtual SSD, with 16 servers on 3 cores and polls as datagrams:

| Variant | ms, three alternating runs |
| --- | --- |
| Barrier, then disk | 1.42 / 1.29 / 1.99 |
| **Overlapped** | 1.11 / 1.28 / 1.06 |
| No barrier, which is unsafe | 0.82 / 0.76 / 1.08 |

The overlap can hide at most the shorter of the two, here about 0.3 ms. On shared cores the rest of the barrier is CPU time of the peers, which nothing hides.
While polls still went through a goroutine, the overlap gained nothing measurable (1.3 to 3.8 ms against 1.4 to 2.2, at 1,000 reads/s).
[reconstruction-cost.md](reconstruction-cost.md) has the gain of the ranges.
