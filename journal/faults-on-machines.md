# Faults and cold disks on separate machines

## Questions

The history checker runs on one kernel: its power losses, links and clocks are emulated, and its nodes share cores, so a recovery saturates them all at once.
Only separate machines answer these:

1. **Do the promises hold when real machines fail?** That covers power losses that drop unsynced writes, partitions, pauses, lost machines, a lost rack, packet loss and clock skew. One kernel has one wall clock, so skew has never been tested.
2. **Is [K11](bugs/K11-reads-after-a-total-outage.md) a property of shared cores**, or do reads also fail after a total outage when each node has its own?
3. **Does a server carry the bad day from a capped disk**, with a p99 of half of f728bdf's? On one machine all servers share one device.

45 servers are the smallest cluster with 15 racks in which 1 server in 15 can fail. They get 2 cores each, beside 3 masters and 10 drivers.

The first run left two questions for a second one, on 45 servers of 3 cores and 40 drivers:

4. **Do the fixes of K950 and K11 hold**, and what remains of K11 when the same load is spread over four times the drivers, so that they have spare CPU?
5. **Does the final code carry a server's whole share**, now that [the collapse](congestion-collapse.md) and the cold client's lookups (K973) are fixed? Both were causes of the earlier failure.
