# Overload: fixed shares, short queues, and budgets for slow clients

[admission.md](admission.md) has replaced the mechanisms on this page.

HTTP traffic, and the Go client on cores of its own, are measured in [http-overload.md](http-overload.md).

## Result

`taskset -c 0-11 bellbench compare --bellstore BIN --measures overload --popularity uniform --dataset-gb 2`, page cache.

| Version | Goodput at twice the peak | Resident MB per server |
| --- | --- | --- |
| Before 6f9dd4e (10 busy cores, one run) | 5%, and 86 s to drain 2 s of traffic | 634 |
| 43870d3, queue of 0.75 s (12 idle cores) | 84%, 88%, 76% | 140 to 142 |
| 6f7141b, queue of 1.5 s (10 busy cores) | 55%, 71% | 107 to 108 |

The target of 90% is missed. The driver shares the servers' cores, and we suspected the goroutines of the standing queue.
A fixed queue of 50 ms bounds what any rule that shortens the queue could gain, so we measured that first (1 GB, 10 busy
cores, alternating):

| Version | Peak reads/s | Goodput, reads/s | Ratio |
| --- | --- | --- | --- |
| Queue of 1.5 s (kept) | 13,576, 17,999, 14,803 | 12,578, 12,709, 14,222 | 93%, 71%, 96% |
| Queue of 50 ms | 12,042, 15,220, 23,022 | 14,690, 11,682, 14,024 | 122%, 77%, 61% |
| No budgeted hedge while over 4 windows of reads wait | 22,132, 13,952, 25,518 | 11,003, 14,727, 12,353 | 50%, 106%, 48% |

Neither change stands out from the noise. The ratio mostly follows the 2 s sample of the peak, which varied 2x, so these
runs do not show whether the target is met. In the driver's profile, stack growth was 4% of its CPU and the window 2%.
We did not build a newest-first queue, which would hold as many goroutines until their timeout.

## Collapse under CPU saturation

Reads failed with "no member of the volume is reachable" while 28 of 30 servers were up. The first three fixes were
measured only together, and the last two have not been measured under load.

| Amplifier | Fix |
| --- | --- |
| A probe that took 200 ms marked a busy server as suspect, turned its reads into reconstructions, and closed its connection | Silence means no byte on any connection. The timeout follows the median over addresses, and a late probe stays open |
| Every read slower than 600 ms was hedged outside the budget | Hedge times follow the median latency, which 4 slow members of 14 do not raise |
| Each waiting read held a connection, a goroutine on a server, and socket buffers | A window per process. Outliers leave it, so an unreadable volume cannot fill it |
| Many processes, each within its window, can still saturate a server | The server refuses reads that waited 500 ms in their socket, by `TCP_INFO` |
| 170 reconstructions at once need 4 s of a 1 Gbit link, which is their timeout | Their share fell from 25% to 6% |

- Refusing at a predicted wait of 0.75 s failed reads of the bad day that could have met their 2 seconds. It is now 1.5 s.
- Predicting from one long wait refused the backlog of a process that had only paused: 392 of 400 requests in a simulated
  pause of 0.8 s. Waits must now stay long for 250 ms first.
- The class queues' rule below, 25 ms once the queue stands, would refuse any closed loop wider than the window.
- 48 slots per core instead of 16 gave 83% and 57% against 55% and 71%, which is noise.

## Problem

On the bad day, reconstructions block on paused servers. If they hold capacity that direct reads need, two stalled
servers stall the cluster. Clients can do the same by sending or reading slowly.

## Fixed shares

The design asks for weighted shares. A work-conserving fair queue lends idle capacity to the busy class, but cannot take
it back from a request that is blocked on the network, and that is the case that matters. We did not build one. Each
class has a weighted semaphore of its own, so isolation and repair's minimum hold by construction. The capacity is memory
and concurrency, not CPU, so an unused share costs nothing.

| Class | Share of 2 GiB | Paced rate |
| --- | --- | --- |
| Direct read, reconstruction, upload | 20%, 6%, 15% | |
| HTTP read, HTTP write | 12%, 8% | |
| Seal, repair | 6%, 8% | 48, 192 MiB/s |
| Move, scrub | 4%, 2% | 96, 32 MiB/s |

A request costs at least 512 KiB and at most half of its share. HTTP has its own classes because it waits for direct
reads on other servers; in one class, full servers would wait for each other. Pacing applies only within a second of a
foreground request. The shares and rates are estimates and have not been tuned on a cluster. An uncontended admission
takes 126 to 133 ns and one allocation (`BenchmarkAdmit`).

## Queue timeout

`TestGoodputHoldsAtTwiceThePeak` (in b3288a9, since removed) offers 1,600 Poisson arrivals per second for 20 s, in simulated time, to a class that
serves 800 with a service time of 10 ms.

| Policy | Admitted per second | p50 | p90 |
| --- | --- | --- | --- |
| Always wait up to 500 ms | 820, the final backlog included | 509 ms | 510 ms |
| 500 ms; 25 ms once the queue has not been empty for 500 ms (chosen) | 801 | 34 ms | 35 ms |

This models a server that is limited by its disk or its peers. When the CPU is the limit, requests wait in the kernel and
in Go's run queue before they reach admission, which then sees no queue. "Collapse under CPU saturation" covers that case.

A direct read touches the disk in sendfile, after its handler has returned its share. Holding the share through the send
would let slow clients occupy it. The transport instead counts the sends that are inside a system call, and refuses
further client reads at 512, so a saturated disk cannot exhaust the process's threads that way.

## Memory that a client controls

A transfer lasts as long as the client likes, so it holds no class share. It draws on a byte budget that never queues.

- Reserving the declared length would let 8 stalled requests of 64 MiB occupy a 512 MiB budget. A buffer starts at 32 KiB
  and grows 16-fold when full. A 300 KB upload pays one more copy of 32 KiB.
- A reservation succeeds only if as many bytes stay free, so large photos cannot lock out ordinary ones.
- An HTTP read does not know the photo's size in advance. It passes its reservation in the context, and the transport
  grows it between the reply's header and the allocation.
- Uploads and replication have separate budgets, because an upload holds its body until its replicas have received theirs.

In one run on 16 local servers with TLS, 200 clients requested a 64 MiB photo from one server and did not read it. 6 got
200 and 194 got 503. The server's peak RSS was 568 MiB, and a 300 KB read succeeded meanwhile.

## Budgets for failures

The collapse in [real-machines.md](real-machines.md) outlasted its faults. Reading the code gave two amplifiers that were
bounded in concurrency but not in rate:

- Searches counted answers. With none, each of 4 searches per process called all 300 servers every half second, and each
  cancelled call closed its connection.
- 8 reconstructions without a lease in each of 450 processes are 120 ranges in flight per server. 2 to 6 reads saturate one.

Both now draw on a `hedge.FailureBudget`, which refunds successes. A plain rate limit would also have throttled the cases
that these paths exist for: servers on new addresses, and members that cannot reach each other. Neither change was measured alone.
