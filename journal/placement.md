# Placement: random or copysets

## Problem

When 20 of 300 servers fail at once, some volumes lose 5 or more members and are unreadable until a server
returns. No policy changes the mean: any 14 servers contain 5 of 20 random failures with the same
probability. A policy only chooses between a few volumes in every outage and many in a few outages.

## Options

Both were built in `internal/master/placement`. The copyset policy is commit e1ca837, reverted by the next one. It
reuses 215 member sets, 10 per server, and gives all volumes of a set the same repair target.

`go test -run '^$' -bench Outage -benchtime 1x ./internal/master/placement` places 30,000 volumes on 300 servers in
15 racks with the real policy, and evaluates 500 random outages of 20 servers. *Reshaped* is the same after
20 servers were lost, repaired, replaced by empty ones, and rebalanced. Loads are modelled: uniform reads, no cache.

| | Random, new | Random, reshaped | Copysets, new | Copysets, reshaped |
| --- | --- | --- | --- | --- |
| Volumes below 10 shards, mean | 32.2 | 32.1 | 33.3 | 34.0 |
| Outages with no such volume | 0% | 0% | 78% | 30% |
| Busiest server's shard reads, against the healthy mean | 1.83x | 1.85x | 2.87x | 2.67x |
| Shards rebuilt on the busiest repair target | | 129 | | 672 |
| Most shards of a volume in one rack | 1 | 1 | 1 | 1 |

These were measured before data shards were balanced (below). Random placement now gives means of 32.2 and 31.9.

## Decision

Random placement stays. The bad-day p99 follows the busiest server, which copysets load 1.5 times as much,
and a repair ends when its busiest target does, 5 times later. The longer repair also makes overlapping
failures more likely.

Wrong guess: I expected repair to erode the copysets. A shared target prevents that, but one round of
rebalancing, which moves single shards, took most of the benefit. Keeping it would mean moving 140 shards
(420 GB) as a unit.

Servers that fail together usually share a rack. With 15 racks, the loss of one costs each volume at most 1 shard.

## Data shards

Data shards take all healthy reads, so the server with the most caps the cluster's read rate. The policy balanced all
slots, and then assigned data and parity at random. Now the 10 members with the fewest data shards get a new volume's,
a repair target is compared by the slot's kind too, and a balancing move needs a target with fewer slots of that kind.

| Servers, volumes | 30, 15 | 30, 60 | 300, 150 | 300, 600 | 300, 30,000 | The same, reshaped |
| --- | --- | --- | --- | --- | --- | --- |
| Most data shards on a server, against the mean: before | 1.50x | 1.26x | 1.64x | 1.33x | 1.05x | 1.06x |
| After | 1.20x | 1.05x | 1.22x | 1.05x | 1.00x | 1.03x |

Each is the mean of 10 seeds, except the last. With few volumes, about one shard above the mean remains. An uneven count of data shards
alone starts no move: at full size it is within the rebalancer's tolerance of 10%.

## Uneven racks

"As evenly as the racks allow" gave a fifth rack of one server a shard of every volume, 2.6 times the mean, for no gain in tolerance.
Dropping the spread to a plain limit of 4 per rack would have fixed that, but 15 equal racks would then lose their tolerance of 4 racks.
A rack's share is now its part of the capacity, limited to its servers and to 4. A volume takes the whole part of each share first, and
the remainders at random, in proportion. Equal racks get what they got before. With 4 racks of 9 and one of 1, the fullest server
held 1.10 times the mean, and a rebalance moved nothing.

## Space

With 16 MiB kept free, a full cluster had no room for the new generation that a compaction writes before it drops the old one.

| Option | Verdict |
| --- | --- |
| A fixed share, such as 10%, kept free | Too much at 300 servers, and too little where the pool of logs is a large part of the disks |
| Seal early when a heartbeat shows little space | Races with uploads, and a seal itself needs space |
| A ledger of what each unsealed volume will write | Chosen. It is derived from the placements at each refill of the pool, so it has no state to lose |

A ledger alone refuses the first volume on disks below about 100 GB, and stops 16 small disks at a third. The size limit is already part of
each placement, so a volume is halved until it fits. Unlimited halving would add hundreds of volumes per step on 300 servers, hence the floor.
The modelled fill is 98.7% for 300 servers of 5 TB, and 82% for 16 of 400 MiB with volumes of 128 MiB.

Wrong guess: that the job limits bound the space that compactions take. They count the executor only, so a server can be the target of 14 to 28
at once. Reserving that many shards would cost a small cluster most of its disks, so the queue counts bytes per target instead.
