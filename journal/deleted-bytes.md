# Bytes that no compaction erased

## Abandoned upload attempts

The [release audit](release-audit.md) found 9 of 5,613 deleted photos on disk after a compaction. The copies that it traced in an earlier
run came from attempts that were retried on another volume. The primary assigned the whole ID, so after its crash, or a lost
reply, nobody could name the copy.

| Option | Decision |
| --- | --- |
| The acknowledged needle names the earlier attempts, and its delete cascades | Changes the record format, and a delete would need the quorums of several volumes |
| The uploader confirms each upload, and unconfirmed needles expire | A second round for every upload, and a lost confirmation loses a photo |
| Look the needle up by its cookie, and delete it | Absence proves nothing: a paused primary appends later, and a log can return after the seal |
| Hand the cancellation to the primary of the retry | Needs a durable queue on that server, because a power loss is one cause of retries |
| **A tombstone for the cookie, stored whether or not the needle exists** | Chosen |

Only the last was built. The journal is a grow-only set that every encode subtracts, so the order of the append, the
cancellation and the seal does not matter. The record format is unchanged.

- **It cannot match an acknowledged photo.** Each transmission has its own random cookie, and the uploader cancels only those whose ID
  it does not return. A match takes the 64-bit cookie and 28 bits of the checksum, in one volume.
- **It grants no new right.** It takes the `write` scope and the secret parts of an ID, which already allow a delete.
- **It takes 5 members and one round.** A delete takes 10, and waits 2 s whenever a member is down, which is the usual cause of a retry.
  That wait protects readers, and this needle has none. Any 5 members include one that survives 4 losses, and one in each sync quorum.
- **It runs beside the retry,** and the upload waits for it, so `bellstore put` needs no server to take it over.
- **A refusal is not canceled,** or a full or overloaded primary would cause 14 more requests. The primary flags an error that follows its write.

The price is that a cancellation counts as garbage even if no needle exists, and a second time if the primary deleted the needle too.
That can start one seal or compaction at `--max-garbage-age` that erases nothing.

**Wrong guess: that one attempt is one transmission.** The transport repeats a request whose pooled connection breaks, so a lost reply left two
needles in one volume, with no error at all. With one cookie per attempt, the first would stay, or its cancellation would erase both.

The 4 cases of `TestAttempt*IsErased` search the disks for the bytes. All 4 fail if the encoder ignores cancellations.

In one random run of each version, 16 uploaders wrote for 60 s to 16 servers on 2 cores, while servers were killed and paused and volumes
were sealed. Every photo was then read and deleted, and every file was searched after `compact --all`. No upload or read failed.

| Servers | Kills; pauses | Photos | Still on disk |
| --- | --- | --- | --- |
| 836e3b9 | 40; 40 | 4,044 | 97 |
| With cancellations | 38; 38 | 10,367 | 0 |

Both runs used the new client. The first made fewer uploads because its servers refused the cancellations, and each retried upload waited 5 s.

## Files that are kept for lost photos

A retained generation was dropped once each omitted photo was recovered or deleted. But the delete of an omitted photo got 503, because its
existence could not be checked, so only recovery could end it. A delete now accepts any ID that an incomplete index lacks. A limit on the
journal's length replaces the check, as it does for cancellations.

Wrong guess: that an ID which no index lists can delete no other photo. A tombstone holds the key and the cookie, but not the checksum. An ID with an error
in its last 6 characters got 204, and deleted the intact photo. Such an ID is now "not found" if any index on a reachable member lists that key and cookie.
A photo that no such index lists can still be deleted that way. Preventing that needs the checksum in the tombstone, which is a format change.

`acknowledge --drop-files` drops the files, and also logs that were kept for a needle that is corrupt in all of them. It does so through an intent, not
through the stored acknowledged generation. The stored value would apply to acknowledgements that were made when the command promised to change no file,
and to intact logs that return later. The first version needed no flag, but operators also acknowledge volumes that lack no photo,
so a routine `acknowledge --all` could have discarded recoverable ones. No timer releases the files: they may hold the last copy of an acknowledged photo.

## Unreadable logs

A review for other leaks found one that a test reproduced. A log that cannot be opened was removed only when its replacement caught up. If the
volume was sealed first, no report named the file, and it stayed for ever. It is now reported, and dropped under the rules above.

Two findings of the review are unchanged:

- Garbage is the largest sum of tombstone sizes on a member, less the sum that the encoder applied. If the encoder alone had an unacknowledged
  tombstone, and is lost before any peer polls it, that many bytes of later deletes go uncounted. This was not reproduced.
- A coordinator's cache keeps a deleted photo in memory until its next read or its eviction. It never serves it.
