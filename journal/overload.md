# Overload: fixed shares, short queues, and budgets for slow clients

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
| Direct read, reconstruction, upload | 20%, 25%, 15% | |
| HTTP read, HTTP write | 12%, 8% | |
| Seal, repair | 6%, 8% | 192 MiB/s each |
| Move, scrub | 4%, 2% | 96, 32 MiB/s |

A request costs at least 512 KiB and at most half of its share. HTTP has its own classes because it waits for direct
reads on other servers; in one class, full servers would wait for each other. Pacing applies only within a second of a
foreground request. The shares and rates are estimates and have not been tuned on a cluster. An uncontended admission
takes 126 to 133 ns and one allocation (`BenchmarkAdmit`).

## Queue timeout

`TestGoodputHoldsAtTwiceThePeak` offers 1,600 Poisson arrivals per second for 20 s, in simulated time, to a class that
serves 800 with a service time of 10 ms.

| Policy | Admitted per second | p50 | p90 |
| --- | --- | --- | --- |
| Always wait up to 500 ms | 820, the final backlog included | 509 ms | 510 ms |
| 500 ms; 25 ms once the queue has not been empty for 500 ms (chosen) | 801 | 34 ms | 35 ms |

This models a server that is limited by its disk or its peers. When the CPU is the limit, requests wait in the kernel and
in Go's run queue before they reach admission, which then sees no queue. That case is not measured here.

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
