# K25: Without a leader, a listing fails once 10 former servers are silent

**Found by** a review of the listing code (a model). Closed by a new rule: [a listing needs a leader](../provable-listing.md), however many servers are silent.

**Symptom.** After 10 servers were drained and stopped, `list` fails whenever no master leads. `list VOLUME...` works.

**Cause.** Only the masters know which servers are drained. The listing counts every silent server in the address books, and 10 can store a volume.

**Attempt,** built and not kept. The leader names the drained, empty servers in each heartbeat response. A server keeps the last such list in memory, and adds it to its answer.
The listing discounts a silent server only if every answering server names it. That fixed the symptom: with 10 drained servers and the master killed, `list` printed all 20 photos.

It also made `list` omit acknowledged photos. Both counterexamples ran on real processes:

1. 14 servers store 20 photos. Further servers join, and are drained.
2. The 14 are paused and cut off.
3. The drained servers return to service, as in the table, and acknowledge 8 uploads.
4. They and the master are killed, and the 14 resume.

| Step 3 | `list` with the attempt | `list` without it |
| --- | --- | --- |
| `drain --cancel` of 10 servers | Exits with 0, and omits the 8 photos | Fails |
| The master loses its log, and so the marks of 14 drained servers | The same, although that build refused `drain --cancel` while fewer than 10 undrained servers were live | Fails |

**Why no other rule was found.** In step 4, the 14 have the same state as in the symptom, so a listing must treat both alike. It can succeed only if step 3 is impossible.
That needs a removal that no cancellation and no loss of the masters' log undoes: a mark on the drained server's own disks, which a server that is drained after its death never gets,
or a leader that refuses uploads until it reaches servers that may be lost for good. An explicit failure is better than a further case of [an omitted volume](K5-list-omits-a-volume.md).

Removals are permanent now, but the servers may still not have heard of later ones.

**Test.** `bulk.TestListAfterTenDrainsPrintsEveryPhotoWithoutAMasterAndSucceedsWithOne`.
