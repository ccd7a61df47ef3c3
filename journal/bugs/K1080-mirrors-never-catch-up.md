# K1080: mirrors never caught up on a slow or lossy link

**Found by** an independent tester of the two sites (a model).

**Symptom.** After a partition of 20 s, a link of 50 Mbit/s carried 535 MB, and the mirrors lacked 739 of 809 photos. At 80 ms and 2% loss, at most 1 of 10 photos arrived.

**Cause.** Each transfer had a fixed deadline, up to 64 shared the link, and the first failure discarded them all.

**Fix.** [Idle timeouts, resumed transfers and a window that follows the rate](../mirror-transfers.md). In the first case the lag is back at 2 s within 25 s, and in the second all photos and all `both-sites` uploads succeed.

**Cost.** An idle server starts with one transfer, and widens its window as bytes arrive.

**Tests.** `sites.TestPhotosCrossASlowLink`, and those of `flowcontrol` and `peersource`.
