# K176: two adjacent bad blocks cost a whole log

**Found by** the developer of K39's fix (a model), and reproduced on real processes. With the first 8 KiB of the last log zeroed, 0 of 29 photos were readable. With 4 KiB, all were.

**Cause.** Only the file header and the first frame were trusted for the salt. A later frame could be an imitation inside a photo.

**Fix.** The random part of a log's name is now a hash of its salt. `Open` searches for a frame whose salt has that hash, and so cannot be misled by a photo.
The name does not hold the salt itself, because a path can reach a client in an error message.

**Logs of earlier releases.** The first start that opens one appends the hash to its name. 9004693 and b3288a9 read only the volume ID and `.log`, so a rollback keeps working.
If one is damaged before that, a salt is accepted once its frames span more than the largest frame, 256 MiB, and no other salt has appeared. An imitation cannot leave its photo, so the next real frame would have appeared.

**A limit** remains for such a log that is shorter, or that holds an imitation. The file is kept and not opened. No sound fix exists:
`needlelog.TestDamagedStartOfAShortLogWithARandomNameIsAmbiguous` builds a log of two photos and a log whose only photo imitates the second frame, and their damaged files are equal.
Opening it would let an uploader choose the bytes of a photo whose ID it knows, because CRC-32C can be forged. A second review found no way around that: the other replicas could vouch for the salt, but with one of them the log is merged anyway. `needlelog.TestShortLogWithARandomNameAndADamagedStartIsKeptUnopened` pins the refusal.

**Tests.** `needlelog.TestDamagedStartOfALogCostsOnlyItsNeedles` fails without the search. On real processes, 32 of 33 photos are readable, and the one in the damaged blocks gets 503.
`replica.TestLogOfAnEarlierReleaseSurvivesDamageToItsStartAfterOneOpen` and `needlelog.TestDamagedStartOfALongLogWithARandomNameCostsOnlyItsNeedles` failed before.
With a log of 9004693 on real processes, 25 of 26 photos are readable instead of 0, and 9004693 opens the renamed file.
