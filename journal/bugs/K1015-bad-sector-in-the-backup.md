# K1015: one bad sector stopped the repair, and the restore of a volume

**Found by** an independent tester of the backup (a model).

**Trigger.** One sector of a segment was unreadable, or MinIO had found a flipped bit. `verify --repair` repaired nothing, and the restore served none of the volume's photos.

**Cause.** Only a missing, truncated or corrupt object counted as damage. Any other error was taken for an outage of the store, and failed the whole call each time.

**Fix.** An object is damaged if 5 reads of it fail in a row, and the marker is readable after each. Error codes cannot tell, because they differ between stores. A restore then reads the segment needle by needle. It served 57 of 77 photos from MinIO, which loses a whole stripe, and all after a repair.

**Cost.** About a second per damaged object. A store that fails half of its calls can be taken for damaged: the restore then fails with a count, and a repeat adds the photos.

**Tests.** `backup.TestBadSectorIsDamageThatCostsOnlyItsPhoto` and `TestOutageOfTheStoreIsNoDamage`.
