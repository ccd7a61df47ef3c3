# K570: The simulation reported an erased last copy of a photo that parity still held

**Found by** a run of 250 seeds, in 1 of 25 runs of seed 92. A clone held a data shard, and was destroyed 74 ms before the last log was dropped.
The check searched the disks for the photo's bytes, which only that log and that shard had held. The volume's other shards remained, and a rebuild from them succeeded later in the run.

**Fix,** in the test. Before it reports the violation, the check decodes the photo from 10 intact shard files of one generation, and compares the whole record.
A read through the cluster was not chosen, because a reconstruction cache could answer it. Counting shard files was not chosen, because they may be corrupt.

**Test:** scenario `oracle-decodes-only-from-ten-shards`. The seed's failure did not recur, so the diagnosis rests on its one log.
