# K1028: with a clock difference, `Last-Modified` went backwards

**Found by** an independent tester of the clients (a model), with one gateway's clock 30 s behind. 20 of 20 conditional reads gave a stale 304, and 20 of 20 resumed downloads mixed two versions.

**Cause.** The time came from the gateway's clock, and nothing compared it with the replaced row's.

**Fix.** Objects, parts and upload IDs take the database's clock. That can step back too, as in a failover, so an overwrite is later than the row that it replaces, unless both were written in one second of that clock.

| Rule while the clock is behind the row | Verdict |
| --- | --- |
| Keep the row's time | The stale 304s remain for as long as the difference |
| Add a second for each write | A key with 100 writes a second runs into the future without bound |
| One high-water mark for the index | One moment of a clock in the year 2037 would date every later object |
| Add a second for each second of the clock that has a write (chosen) | The row stores that clock's reading while it is ahead. Its lead never grows |

**Limits.** As in S3, the writes of one second share a time. A key that is deleted and created again has no row to follow, so its time can fall if the database's own clock has stepped back in between.

**Cost.** None that we measured.

**Test.** `TestIndex/*/times`.
