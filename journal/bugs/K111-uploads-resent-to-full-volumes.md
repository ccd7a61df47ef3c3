# K111: without masters, an upload was sent to full volumes hundreds of times

Found by an independent tester of request histories (a model). One upload was refused 210 times in 8 s, and such copies delayed reads by up to 11 s on slow links.

**Cause.** Only a master removes a full volume from the pool, and a caller excluded it for 200 ms, like any other volume that refuses.

**Fix.** The refusal says that the volume is full, and the process then sends it nothing for 10 minutes. After any other refusal, the exclusion grows with the upload's age, up to 2 s.

**Cost.** An upload that has long been retrying may notice a recovered volume up to 2 s later.

**Test.** `router.TestUploadIsSentToAFullVolumeOnce` fails without the fix.

**Rerun.** The tester's script: 10 refusals by 10 full volumes.
In the tester's run with 100 Mbit/s links, the slowest read without masters fell from 4.0 s to 0.4 s, with one seed. That run still fails on 3 cores
after the masters return: the seals and the waiting uploads keep the cores about 95% busy, and reads fail or take up to 7.7 s. The old code's took up to 3.1 s then.
A limit of 8 on the waiting uploads that resume at a time did not help, and was not kept.
