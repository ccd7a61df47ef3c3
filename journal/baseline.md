# Baseline

The tag `baseline` is commit 495208732c9c15bd405d4359695f7e58e0ad1f0f. There the unchanged `workloads/bad-day.json`
passed with 0 of 516,953 reads failed at 8,615 reads/s, a worst-window p99 of 62.7 ms and 680 µs of server CPU per
read, in one run on 32 cores at load average 136.

## Comparison with 52995a5

The commits ran alternately on an otherwise idle 32-core AMD EPYC machine, with all data in memory. Each used its own
driver: `taskset -c 0-11 bin/bellbench run FILE --bellstore bin/bellstore --dir /dev/shm`. Both files are
`workloads/bad-day.json` with 8,000 photos and without `load_fraction_of_healthy_peak`:

- Healthy: no faults, reads only, `closed_loop_concurrency` 128, 5 s.
- Faults: `rate_per_s` 6000 (open loop), 20 s, both faults at 5 s.

Every run passed with no failed operation. CPU is server CPU per read; p99 is that of the worst window.

| Run | Commit | Healthy reads/s | Healthy CPU, µs | Faults reads/s | Faults CPU, µs | Faults p99, ms | Faults slowest read, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | baseline | 18,788 | 369 | 5,986 | 683 | 18.94 | 93 |
| 2 | 52995a5 | 20,149 | 325 | 5,985 | 607 | 5.25 | 52 |
| 3 | baseline | 21,934 | 316 | 5,986 | 614 | 17.15 | 144 |
| 4 | 52995a5 | 20,352 | 321 | 5,986 | 569 | 4.19 | 50 |
| 5 | baseline | 21,160 | 332 | 5,986 | 581 | 16.19 | 119 |
| 6 | 52995a5 | 19,269 | 337 | 5,986 | 580 | 4.51 | 42 |

With faults, the median p99 is 3.8 times lower, and the ranges do not overlap. Healthy throughput (0.95 times the
baseline's median) and CPU per read (0.98 times healthy, 0.95 times with faults) show no gain: each median lies
inside the baseline's range, or within 1 µs of it.

## Comparison with 77c89ba

The method is the same, after one unmeasured run of each commit. Every run passed with no failed operation.

| Run | Commit | Healthy reads/s | Healthy CPU, µs | Faults CPU, µs | Faults p99, ms | Faults slowest read, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | baseline | 22,732 | 309 | 587 | 14.08 | 80 |
| 2 | 77c89ba | 20,279 | 332 | 517 | 3.60 | 33 |
| 3 | baseline | 21,718 | 316 | 615 | 25.21 | 154 |
| 4 | 77c89ba | 23,842 | 277 | 558 | 4.05 | 46 |
| 5 | baseline | 19,747 | 348 | 636 | 12.41 | 88 |
| 6 | 77c89ba | 23,754 | 283 | 519 | 3.57 | 32 |

With faults, the median p99 is 3.9 times lower and the CPU per read 16% lower, and neither pair of ranges overlaps. The healthy
medians are 9% more reads and 11% less CPU, but those ranges overlap.

## Comparison with 0dd453a

The method is the same. Every run passed with no failed operation.

| Run | Commit | Healthy reads/s | Healthy CPU, µs | Faults CPU, µs | Faults p99, ms | Faults slowest read, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | baseline | 21,757 | 328 | 610 | 12.61 | 55 |
| 2 | 0dd453a | 24,545 | 273 | 524 | 7.46 | 56 |
| 3 | baseline | 25,750 | 269 | 552 | 7.90 | 50 |
| 4 | 0dd453a | 24,809 | 268 | 496 | 3.95 | 42 |
| 5 | baseline | 23,582 | 296 | 602 | 8.57 | 103 |
| 6 | 0dd453a | 24,943 | 266 | 498 | 3.50 | 46 |

With faults, the median p99 is 2.2 times lower and the CPU per read 17% lower, and neither pair of ranges overlaps. The ratio is below that of 77c89ba
mostly because the baseline was faster on this machine. Healthy throughput is inside the baseline's range. In the unmeasured first runs the order was reversed,
12.73 ms against 23.17; the host withheld 16 and 81 CPU seconds during those, and at most 12 during the others.
