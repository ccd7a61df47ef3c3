# K566: the gateway's deletions in lost volumes stayed in the queue

**Found by** following the gateway's manual after a restore of an older store. `check` printed `unverified` for all 1,500 later keys, where the manual said `missing`. Once they were deleted,
1,450 deletions were repeated every 10 s without end. Other deletions still took about 1 s.

**Cause.** Those photos were in volumes that were created after the backup. The store rightly answers an unknown volume with 503, because it cannot prove that none exists.

| Option | Verdict |
| --- | --- |
| End a deletion after some failures | An outage, or a restore that is still running, would leave deleted photos in the store |
| `confirm-restore` empties the queue | The keys are deleted after it, and the other deletions must run |
| `bellstore-s3 acknowledge VOLUME...` (chosen) | The operator states the loss. Each affected deletion runs once more, so the other photos of a large object are deleted, and so are those of a volume that is not lost |

**Test.** `TestRecovery/lost_volume` in `test/s3`.
