# K176: two adjacent bad blocks cost a whole log

**Found by** the developer of K39's fix (a model), and reproduced on real processes. With the first 8 KiB of the last log zeroed, 0 of 29 photos were readable. With 4 KiB, all were.

**Cause.** Only the file header and the first frame were trusted for the salt. A later frame could be an imitation inside a photo.

**Fix.** The random part of a log's name is now a hash of its salt. `Open` searches for a frame whose salt has that hash, and so cannot be misled by a photo.
The name does not hold the salt itself, because a path can reach a client in an error message.

**Still open** for a log that an earlier version created, until its volume is sealed. It has no such hash, so with this damage it is kept and not opened, after a search of up to 512 MiB.
`needlelog.TestDamagedStartOfALogWithARandomNameCostsOnlyItsNeedles` is the expected failure.

**Test.** `needlelog.TestDamagedStartOfALogCostsOnlyItsNeedles` fails without the search. On real processes, 32 of 33 photos are readable, and the one in the damaged blocks gets 503.
