# Benchmarks of interference, and of two builds

## Problem

Reads failed beside eight kinds of other work. Each case had been found with its own throwaway program, so none could be
repeated on a later commit. `bellbench` also could not compare two builds: b3288a9 has another wire format, and its `bellbench` refuses new fields.

## Workloads as data

All cases reduce to three additions: jobs among the fault actions, background streams of one operation, and limits on cores, page cache and disks.
A stream has its own photos, because 8,192 deletes in flight would otherwise empty the dataset that the reads measure.

Wrong guesses:

- A fixed 12 s would cover a repair. b3288a9 had rebuilt no shard 9 s after the kill, of which detection and the delay took 4 s. The traffic now lasts until its jobs end.
- An invented volume ID gets 404. No such read did, because a server cannot prove that absence. A 503 now counts as an answer.
- An upload that stalls after its first segment holds memory. 2,500 of them failed no other upload on b3288a9, which reserves memory as the bytes arrive. They now send half of 400 KB.

A stalled reader asks for 1,460-byte segments and a 4 KiB receive buffer. With loopback's 64 KiB segments, the kernel's send buffer can take a whole photo, and the server
would never block. This was reasoned, not measured.

## Two builds

| Option | Outcome |
| --- | --- |
| Each build's own `bellbench` | The old one has no streams, jobs, cold mode or time to full redundancy |
| One driver over HTTP | Not built: it leaves out the client, which holds much of the request control |
| A second, small driver over `client` | Not built: it would repeat the pacing, the verification and the checks |
| The current `bellbench` compiled in the old tree | Chosen. Both sides run the same driver code. It takes two import renames and three added names, none on a request's path |

The cost is that `internal/bench` and `internal/localcluster` can use a newer API only if `scripts/build-reference.sh` supplies it.

Overload is the exception to the common absolute rate: goodput at twice the peak is a property of each build's own peak.

## Cold mode

A lasting memory limit also covers the heap. With 8 MiB of page cache per server it would kill a server whose heap grows, which is what several workloads
provoke. The limit is therefore lowered only until the kernel has evicted the excess, ten times a second. Writes are not capped, because all servers share one
file system journal. On cgroup v2 a group with processes cannot give controllers to its children, so bellbench would have to move itself and any other
process of its group. That is more than other file names, and was not built.

## No second module

We considered a second module for the plotting and the browser test. A program that imports only `client` has, after `go mod tidy`, neither gonum nor chromedp in its `go.mod`, its
`go.sum` or its build: module graph pruning already leaves them out. They appear only in `go list -m all`. A nested module is outside `./...`, so `go build ./cmd/...` would
lose `bellbench`, and `go test ./...` would silently skip the browser test. The module stays whole.

## Runs on an idle machine

Four benchmarks on separate cores still shared a disk, and their [figures](past-figures.md#during-the-redesign) varied too much to use. The published ones now come from one
benchmark at a time, with the steal time of each workload recorded. To save time, the reference ran once where it only sets the rate.

- `unreadable-volumes` failed reads in 2 of 8 runs of 6048d6b and 6647412: 53 and 125. None started in the first 2 s after the kill, and then they failed at a steady
  10 or 30 per second, the quoted ones after 2 s. The p99 of those runs was 20 and 52 ms, so this is not saturation. The one error that was captured is `cannot sync volume with 10 slots`.
  The workload was not repeated on ae1b941.
- A ratio to the healthy p99 rises when the healthy path improves. Beside a compaction the p99 is 2.7 ms against the reference's 3.5, yet the reference's ratio is 1.4 and ours 2.1.
- One 3 s sample of the reference's peak sets the rate of a workload. It ranged from 12,058 to 21,159 reads/s for the bad days, so their rows are not comparable with each other.
- Low steal time does not mean a steady machine. The reference failed reads at 9,790/s on one machine, and served 11,241/s with a p99 of 99 ms on the next.
- The published plot was redrawn from each second's p99, rounded to within 7%.
