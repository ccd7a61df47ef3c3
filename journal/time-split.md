# Where the time goes on the bad day

**Question.** Before the read path is redesigned: are the servers busy, waiting for each other, or held up by a few?

**Size.** 300 server processes and 3 masters on one virtual machine of 32 cores (AMD EPYC), which is the full number of servers at **5% of the target rate**.
It is not the full size: the servers share cores, one kernel and one disk, and the network is loopback without TLS.

```sh
scripts/measure-time-split.py workloads/time-split-300.json --build bin
```

40,000 photos with a mean of 298 KB, in the page cache; 6,000 operations/s, open loop, Zipf 0.7. At 20 s, 20 servers are killed and 5% of the shards move; the repair delay is 5 s.
The script reads `/proc` for all servers, and profiles 30 of them, in the 10 s before and the 10 s after the fault. Each cell has the three runs of f728bdf, in which the host withheld 224, 31 and 112 s of CPU time.

| | Healthy | First 10 s of the fault | Limit |
| --- | --- | --- | --- |
| Read p50, ms | 2.4 / 2.1 / 2.1 | 463 / 50 / 281 | 0.1 |
| Read p99, ms | 30 / 9.5 / 33 | failed / 770 / 791 | 0.1; 0.9 for a reconstruction |
| Bad-day p99, ms | | failed / 844 / failed | |
| Failed reads of the whole run | | 15,863 / 0 / 9,794 | 0 |
| CPU per read, servers and driver, µs | 3,450 / 3,300 / 3,430 | All that the machine gave | 230 with 9 polls; 180 with 6 |
| Servers computing (user), cores | 9.1 / 8.6 / 8.9 | 10.7 / 12.3 / 11.2 | |
| Servers in the kernel (sockets, wake-ups), cores | 8.8 / 8.5 / 8.9 | 12.7 / 11.8 / 11.2 | |
| Server threads waiting for a core, mean number | 19 / 18 / 21 | 220 / 167 / 214 | 0 |
| Machine waiting for the disk | Under 0.5% | At most 1% | |
| Machine idle | 37 / 40 / 38% | 15 / 15 / 16% | |
| From a request's arrival until its reply is ready, mean, ms. The barrier is in it | 1.5 / 1.3 / 1.6 | 91 / 47 / 71 | 0.02 |
| Polls per reply | 9.5 / 9.6 / 9.3 | 13.0 / 13.0 / 12.3 | 9; 6 |
| Profile: the barrier's own code and calls | 37 / 40 / 36% | 35 / 37 / 36% | |
| Profile: frames outside any handler; 9 of 10 requests are polls | 33 / 33 / 33% | 26 / 30 / 29% | |
| Profile: the Go scheduler | 17 / 14 / 17% | 11 / 11 / 11% | |
| Profile: sending the photo | 4 / 4 / 6% | 3 / 4 / 5% | |
| Profile: decoding; jobs; dials | 0; 0; up to 1% | 4 to 10; 1; 3 to 4% | |
| Moves and repair: half of the servers done, s after the fault | | 30.6 / 21.1 / 27.6 | |
| The same: 90% done | | 40.9 / 26.9 / 34.9 | |
| The same: the last one | | 42.7 / 30.8 / 38.4 | 5.1 |
| New shards per server: all; the last 10% | | 3.1; 4.1 / 3.3; 3.8 / 3.3; 4.5 | |

**How the limits were counted.** In the same runs, on one core and in one process, a call that returns 300 KB from a file cost 78 to 101 µs for both ends, and a bare TCP round trip 16 to 17 µs.
A read is one such call and one round trip per poll, and its polls are parallel. A reconstruction is 11 such calls. These limits leave out the wake-up of another process.
The repair reads about 11 GB and the moves 0.8 GB, which is 3 core-seconds at that cost, after the repair delay.

## What it shows

- **The machines are busy, with polls.** A healthy read costs 14 times its limit, and only a twentieth of that sends the photo. About two thirds is the barrier and its frames, and most of the scheduler's share is its wake-ups.
- **The bad day is a queue for the CPU.** The fault adds a third more polls to a machine that was 60% busy, and the number of waiting threads rises tenfold. Decodes and jobs together stay under 12%, so making them cheaper would gain little yet.
- **The repair has no long tail.** The last 10% add 2 to 4 s to 27 to 41. Those servers had 15 to 36% more shards. All of them were slow, while jobs used 1% of the CPU: the pacing yields to reads that are delayed by polls.
- Two runs failed reads, and they are the two in which the host withheld the most CPU time. The system has no slack at this rate.

So the order is: cheaper and fewer polls, then the extra polls of a fault, then the pacing.

## The cost of the safety changes

The configured cluster ID, the permits, the link probes and the directory records (b44fb11) left the peak and the p99 within the range of f728bdf.
30 servers and the driver on 8 cores, 10,000 photos in the page cache, three alternating runs with under 1 s of withheld CPU time. The bad day has 4,000 operations/s, Zipf 0.7, 2 paused servers and 5% moved shards. No read failed.

| | f728bdf | b44fb11 |
| --- | --- | --- |
| Peak reads/s | 5,393 / 5,813 / 6,703 | 6,213 / 6,525 / 5,214 |
| Bad-day p99, ms | 71 / 88 / 53 | 63 / 76 / 77 |
| Server CPU per read on the bad day, µs | 1,468 / 1,459 / 1,456 | 1,485 / 1,463 / 1,507 |

The median CPU time is 2% higher, which is just above that range.

## Not explained

- The machine is 15% idle while about 200 threads wait for a core, in all six runs of two builds. The delay may be in the virtual machine's wake-ups. Separate machines would not have it.
- The first 10 s of traffic, just after the seal, had a p99 of 586, 504 and 10 ms without any fault. The candidates are the drops of the logs, and the first dials of 90,000 pairs of servers.
- The kernel's share is not split into sending and waking.

[The table at 120,000 reads/s](brief-load-on-machines.md#300-servers-where-the-time-goes) came later, from 300 machines.

## After the new barrier and the planner

The same script on `workloads/barrier-300.json`: 300 server processes on 32 cores, 8,000 operations/s (7% of the target) with photos of 60 KB in volumes of 8 MiB.
Three alternating runs, in which the host withheld 421 / 108 / 17 s of CPU time from f728bdf, and 178 / 29 / 9 s from ef08ff0.

| | f728bdf, healthy | ef08ff0, healthy | f728bdf, fault | ef08ff0, fault |
| --- | --- | --- | --- | --- |
| Read p50, ms | 297 / 4.5 / 2.5 | 1.2 / 0.9 / 1.0 | 1,221 / 885 / 469 | 34 / 22 / 13 |
| Read p99, ms | 954 / 594 / 238 | 32 / 15 / 3.2 | failed | 256 / 176 / 126 |
| Servers computing, cores | 12.2 / 12.1 / 11.8 | 6.0 / 4.5 / 4.9 | 12.4 / 13.1 / 13.6 | 11.5 / 11.2 / 11.2 |
| Servers in the kernel, cores | 10.3 / 10.3 / 10.5 | 7.5 / 6.3 / 6.7 | 10.7 / 11.0 / 11.6 | 11.3 / 11.9 / 12.1 |
| Server threads waiting for a core | 152 / 107 / 91 | 18 / 10 / 11 | 236 / 224 / 230 | 157 / 144 / 133 |
| Machine waiting for the disk | Under 0.5% | Under 0.5% | At most 1% | 1 to 2% |
| Arrival to reply, mean, ms | 34 / 17 / 18 | 0.8 / 0.4 / 0.4 | 88 / 68 / 68 | 27 / 21 / 14 |
| Polls per read | 10.3 to 11.2 | 7.3 to 7.5 | 13.5 to 13.6 | 12.1 to 12.7 |
| Profile: barrier; frames; scheduler; control, % | 40; 35; 14; 3 | 26; 9; 25; 9 | 41; 31; 10; 5 | 23; 16; 14; 13 |
| New shards: half; 90%; the last server, s | | | 26; 28; 32 | 13; 16; 19 |

The last two rows are medians. The last tenth of the servers received 6 to 19% more shards than the mean.

- **A healthy read costs about 1,450 µs, against a limit of about 200** (7 polls of 21 µs, a wake-up and a small `sendfile`). A quarter is the Go scheduler, because each of 300 processes wakes for single packets.
- **The fault still doubles the CPU time and fills the machine**, while decodes and jobs take 6% of it. Polls rise by 70%, and control traffic triples. So the next step is the cost of an epoch, and hedged polls that feed on the queue for the CPU.
  Small volumes exaggerate this: about 1,800 shards change in 15 s.
- With 30 servers at 4,000 operations/s, a read still costs about 1,100 µs over the whole bad day, three times its cost at the peak, where rounds are shared.

**Benchmarks that gave no result.** One series ran on a host that withheld half of the CPU time, and 60 to 90% of the reads failed. Three clusters at once on separate cores of one machine raised the bad-day p99 from about 40 ms to 76 to 90, so only one may run.

With TLS, aa0b661 peaked at 8,446 / 8,172 / 7,473 reads/s on 30 servers, and at 13,911 / 14,085 / 12,592 without. f728bdf's driver has no such option; [digest-polls](digest-polls.md) has a noisy comparison.
