# One admission controller, and one memory limit

It replaces the mechanisms of [overload.md](overload.md) and [http-overload.md](http-overload.md): two process windows, the socket
backlog monitor, ten class shares and five memory budgets. They had 33 constants, and it has 22. It is not less code: about 470
lines more, for eviction and for waiting for memory, which did not exist.

## Problem

The budgets never took memory back, so stalled clients kept it, and they added up to 2.5 GiB. HTTP deletes shared a class with uploads.
These tests on real processes failed before the change:

| Test | Before | After |
| --- | --- | --- |
| `TestStalledHTTPClientsFailNoOtherRequest` | 503 | Passes, 357 MiB |
| `TestLargestPhotosWithFourServersDownStayWithinTheMemoryBound` | 1,968 MiB, 136 large reads | 634 MiB, 98 large reads |
| `TestDeletesThatWaitForLeasesFailNoUploadOrRead` | 503 | Passes |

The large reads are counts from a busy machine. The memory limit and the Go memory limit were measured only together.

## Queues

The old window predicted a request's wait from its position, with three constants to tell a pause from an overload. The new queue
predicts nothing: it absorbs a burst until a request times out or the queue is full, and then refuses on arrival while its head is old.

- A fixed short delay would refuse a wide closed loop forever after one stall, because its own refusals keep the queue shedding.
  The accepted delay therefore grows with the time since the overflow (`TestWideClosedLoopRecoversFromAStall`).
- Newest-first order was not built. It drains a backlog more slowly for its oldest requests, which fails reads after a stall.
- The time in a socket is still measured with `TCP_INFO`. A probe of the Go scheduler would miss it, because the runtime takes
  ready sockets from the kernel in small batches.
- Giving up a slot when a read is late was not enough. 300 clients of one unreadable volume held a server's 16 slots for 100 ms
  each, and filled its queue (`TestUnreadableAndInventedVolumesFailNoOtherRead`). Reads now yield at once if a read of their volume
  has stalled since its last answer. Without that last condition, one slow read would let a busy volume's whole queue through.

## Memory

- A ceiling on the total for each priority was rejected on paper: stalled readers would keep it above that of uploads. Each pool
  has a guaranteed share instead, which also rules out deadlock between uploads and their replication.
- The first version gave evicted bytes back to the pool. In simulation, new stalled clients took them before the waiter that had
  caused the eviction. They now change hands at once.
- A headroom of 8 times the size, capped at 32 MiB, made an ordinary reconstruction need as much as the largest. It is now the square root.
- A read that finds no memory fails, waits outside its slot, and runs again. Waiting inside would hold a slot and a peer's connection.
- Limit: evictions free a pool at most twice a second. In simulation, 1,500 stalled clients of 1 MiB that reconnected the moment
  they were evicted failed 9 to 14% of the other requests, a third of which were of 4 MiB. With a reconnection every 2 s, none failed.

## Measurements

`bellbench suite workloads/interference/NAME.json`: 16 servers, page cache, 8 prioritized cores of a machine with a load of about
140. **Each figure is one run, and the reference was not run beside it**, so they guide decisions and prove no target.

| Workload | Result |
| --- | --- |
| `stalled-readers` | No failed read or upload; slowest read 778 ms; 652 MiB. An earlier run failed reads at 900 ms, by the driver's failover timeout |
| `stalled-uploaders` | No failed read or upload; slowest read 602 ms; 592 MiB |
| `overload-4x`, client queue of 65,536 | 69% goodput. The driver was short of CPU, and started reads 4.8 ms late |
| The same, queue of 8,192 (chosen) | 93%, and 98% with the servers on one core; normal after 0.25 s |
| The same, queue of 65,536 and up to 1,024 adaptive slots | 46%; 87% at 2x. Rejected |
| `overload-2x` over HTTP, a late read yields after at most 100 ms | 46%, and no recovery within 5 s |
| The same, lateness relative to the typical peer (chosen for servers) | 120% of a noisy peak; normal after 1 s. Both 2x runs had ordinary priority |
| `overload-4x` over HTTP | **Missed**: 71%, normal after 0.5 s; 27% at ordinary priority |
| `large-photos-degraded` | Under 770 MiB in 4 runs. **Missed**: 16 to 39% of the ordinary reads failed, against none without the large photos |

- The HTTP runs had the driver's failover turned off. With it, a read that waits 450 ms is sent to every other server. That kept
  the cluster collapsed at 2x before the change of lateness, and was not measured after it.
- Callers that time out before the queue does never let it overflow, so it served only requests that were about to expire: 13% goodput
  in simulation. A cancellation at the head of the queue now starts the shedding too, which gives over 90%.
- Relative lateness in a client gave 83% at 4x in `test/saturation`, where a quarter of the servers are slow. Clients keep the cap.
- The likely limit of HTTP at 4x is the cost of a refusal in the kernel and `net/http`, as in http-overload.md. It was not profiled again.
- Large photos are limited in memory but not in CPU time. A closed loop of them takes all that is left, and ordinary reads then need
  more slots than a client has. More slots did not help. Spacing their starts by the measured queue delay is the next thing to try.
