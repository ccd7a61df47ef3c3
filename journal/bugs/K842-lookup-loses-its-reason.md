# K842: a failed lookup lost the reason `incomplete_index`

**Found by** one failure of `bulk.TestClientGetsTheReasonOfAnIncompleteIndex` on a loaded machine. The read still failed as unavailable, but the bulk commands could take a lost photo for an outage of its volume.

**Cause.** `FindNeedle` passed on only the first error of its calls. With a dead owner, that could be the refused connection.

**Fix.** A reply with the reason replaces any other error.
