# K158: `check-stop` printed SAFE for the last log before its server had reported

**Found by** an independent tester of the fixes of the operator's tools (a model).

**Symptom.** After a restart of the master, the holder of the only log of an incomplete volume was still scanning it. Its disk was replaced after SAFE, and every photo of the volume was lost.

**Cause.** The check of K140 looked only at reports, and the new leader had none of that server.

**Fix.** A named server without an inventory counts as a holder of omitted photos, until their loss is acknowledged. So the stop of a dead server is UNSAFE while any volume may lack photos.

**Test.** `lifecycle.TestStopOfAServerWithoutAnInventoryIsUnsafeWhilePhotosAreMissing` fails without the fix. The tester's script passes.
