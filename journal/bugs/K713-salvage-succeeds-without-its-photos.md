# K713: a salvage succeeded although it had omitted photos

**Trigger.** The only live log of a writable volume gave I/O errors. `salvage --wait` succeeded, with 0 photos in the index. The log stayed, and `status` was right.

**Cause.** Only the recovery's own encode reported omitted photos. An unsealed volume is encoded by an ordinary seal, after which the salvage had nothing left to do.

**Fix.** A salvage or a restore ends only after the logs are compared with the index, and now fails there if files are kept for omitted photos. Counting in the seal would have missed a repair, and been lost with the leader.

**Test.** `TestScenarios/salvage-with-an-io-error-in-a-log`. It replaces a test of the same trigger that had gone with the old salvage.
