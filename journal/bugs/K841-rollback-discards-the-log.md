# K841: after a `restore`, masters of f728bdf discarded their logs as damaged

**Found by** a check of the [rollback](../manual.md#the-rollback).

**Cause.** A master replays its log at the start, and takes any entry that it cannot decode for damage. New operation kinds, and the command version of an attachment, were added without a new version of `raft.db`, the only version whose mismatch f728bdf refuses.

| Option | Verdict |
| --- | --- |
| Always write version 3 | Forbids every rollback, although most logs are readable |
| Store the new kinds under a key that f728bdf ignores | It would run without the intents of a restore |
| Write version 3 while the file holds such a command | Chosen. The header changes in the command's own transaction |

The list of the kinds that f728bdf knows is frozen, so a later kind is restricted without further code.

**Tests.** `consensus.TestRestrictedDataMakesAnEarlierReleaseRefuseTheDatabase`, `masterstate.TestOnlyCommandsThatVersion1CannotApplyAreRestricted`.
