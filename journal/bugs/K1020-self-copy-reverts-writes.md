# K1020: a copy of a key onto itself reverted puts and deletes

**Found by** an independent tester of the clients (a model), without any fault. A change of metadata that overlapped another write of a 2 MB object lost 24 to 38 of 60 acknowledged puts, and returned 58 to 60 of 60 deleted objects.
`TestHistory` sent no copy.

**Cause.** A copy read its source, stored the bytes again, and committed without looking at the source.

**Fix.** The commit locks the source's row, and compares a digest of it with the one that was read. After a change the copy starts again, so its conditions see the new version. After 4 versions it gives 503.
That covers copies between keys and part copies. Rows are locked in key order, so opposite copies neither deadlock nor both succeed.

The AWS CLI changes the metadata of a large object by a multipart upload from the same key, which had the same race over a far longer time. Such a part records its source's version, and the completion
gives 412 if the key has another. Conditional puts, completions and bucket deletions already decided under their locks.

| Option | Verdict |
| --- | --- |
| Change the metadata in place | Atomic, but a new checksum algorithm needs the bytes, and parts need the comparison anyway |
| Order the copy before the write that overtook it, and succeed without effect | Wrong if that write is a copy that has kept the old metadata, or has a condition on the ETag |
| Compare the ETag | Two changes of metadata have the same one |

**Cost.** One query for a copy between keys. A source that is replaced more often than it can be copied gives 503, where S3 would copy an older version.

**Tests.** `TestAPI/*/self-copy_race` and `self-copy_in_parts`, `TestIndex/*/changed_source` and `opposite_copies`. `TestHistory` has 4 further clients for copies, part copies and conditional puts, and fails on both databases with the released gateway.
