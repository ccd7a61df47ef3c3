# K98: one caller's short timeout made a client refuse other reads

Found by the project's review: 240 refusals at 47% load, after a stall of 150 ms.

**Cause.** One cancellation at the head of an admission queue counted as an overflow, and the accepted delay then restarted from zero.

**Fix.** Cancellations are an overflow only if 16 happen within a second. A shedding queue accepts a delay of at least 100 ms.

**Cost.** In an overload the queue is that much longer. The simulated goodput is unchanged.

**Test.** `admission.TestOneShortTimeoutStartsNoShedding`.

**Real processes.** A Go client read 3,500 photos/s for 15 s, a quarter of them with a timeout of 150 ms, while all servers were paused for 0.5 s every 2.5 s.
In one run each, the old client refused 452 of the other reads and the new one none. At 5,000 reads/s and pauses of 0.8 s on the same 4 cores, they refused 5,832 and 1,606.
