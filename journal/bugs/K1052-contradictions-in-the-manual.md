# K1052: the manual contradicted itself in 15 places, and had 4 false statements

**Found by** an independent reader who listed the promises, and a reviewer (both models).

**Cause.** Each page was changed with its own feature, and no test compares two pages.

**Fix.** Each pair was checked against the code, which was right in all of them.

| Subject | What holds |
| --- | --- |
| Wait before a 503 | 2 s: 1.5 s at the entry and 0.5 s in the server, or 2 s in the queue of HTTP reads. A shed read ends before its retries would |
| A reopened local cluster | It keeps its masters, and may gain servers |
| Scope of a listing | `list` needs `admin`. `site` has only the calls of mirroring |
| Listing with two sites | One volume falls back to the peer, and a complete listing needs both |
| Exit status 3 | Also if `list` would fail |
| `--old-members-destroyed` | Below 9 members, or 10 after a move |
| A delete | 10 members, and before the seal a replica |
| A photo that was never stored | 404 only if its volume proves that |
| Giving files up | The drain of a failed disk erases nothing |
| `retire` | Only files that it could not reach, or a second site, bring a volume back |
| 2.2 MB/s | For each server, in bytes of one shard |
| Reads without a master | Except at an attached site whose servers have all restarted |
| Masters | 1, 3 or 5 |
| `acknowledge` | Also for a volume without replicas |
| States of a placement | Six |
| Imports | Six exceptions, from `go list` |

The two statements on memory and on replication were corrected with the fixes of the memory limits.

**Cost.** None.

**Test.** None: these are texts.
