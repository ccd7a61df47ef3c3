# K1089: an idle server moved shards between its disks without end

**Found by** an independent tester of the core (a model): 100 to 177 moves in each 10 s, beside one shard that was larger than the others together.

**Cause.** The threshold followed the mean size of a shard, and the move took any shard. The large one reversed the deficit.

**Fix.** A shard moves only if it is smaller than the difference of the two disks' deficits. Each move then lowers the sum of their squares, so the moves end. A disk without such a source is `active`.

The same code read a placement twice, and would have passed nil to the copy if the journal was dropped in between. It now reads it once.

**Cost.** None.

**Test.** `TestFillEndsWithShardsOfAnySizes`.
