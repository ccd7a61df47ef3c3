# Checksums for the masters' files

## Problem

One flipped bit in one follower's `raft.db` changed the state of a placement. That master later led, and ordered all 14 shards dropped
(`TestSafetyOneBitInOneRaftLogLosesNoPhoto`). bbolt has a checksum only on its two meta pages, and Raft's snapshot store only on the state.
By their source, other flips do the following:

| Flip | Result |
| --- | --- |
| An element count, or a key | Entries are missing, and Raft panics or has a shorter log |
| The newer meta page | bbolt silently returns to the previous transaction |
| An offset or a page ID | A fault in the memory map, or a recursion without end, which Go cannot recover from |
| The freelist | Nothing at first. A later write overwrites a live page |
| `meta.json` of the snapshot | A wrong index or configuration, or the snapshot is skipped with a warning |

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A checksum in each command | Covers none of the table, nor the terms and configurations |
| A checksum in each record, and bbolt's `Check` at the start | `Check` follows the same page IDs, on a goroutine where a fault ends the process. A missing last entry passes both. A read that fails later makes Raft panic |
| An append-only file in place of bbolt | The simplest to verify. It needs its own compaction and torn-tail rule, and the migration still has to read a bbolt file safely |
| One digest over all records, a reader with bounds checks, and a rewrite at each start | Chosen |

The digest is a sum, so a transaction updates it from its own changes. The rewrite makes the freelist and the branch keys irrelevant, and is also the
migration and the retry of a failed write. The snapshot moved into the database, so one digest covers it and it cannot go missing alone.
The cost is memory: the log and one snapshot stay on the heap.

Of 40,960 flips in a small database, including every bit of the first 80 bytes of each page, 10,200 were detected and the others changed no record.

Wrong guess: that a database without a header is of version 1. One flip in the count of the root page leaves no records at all, which then opened as
a new master. Version 1 is now recognized by its own term record.

## Limits

- Damage under a running master is found at its next write to that page, or at its next start. If it makes bbolt recurse without end, the process
  ends, and the next start detects it.
- Damage from before the migration that still decodes is kept. The servers' own check of drop orders is the defence there.
- The damaged files are never used, although most of their records are intact. The other masters have the same records, and the servers have the placements.
