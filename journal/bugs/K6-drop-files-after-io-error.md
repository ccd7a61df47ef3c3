# K6: acknowledge --drop-files erased files whose reads failed with EIO

**Found by** the whole-cluster simulation. e07a459 relaxed its check.

**Cause.** A server reported a failed read and a checksum mismatch alike, so the last attempt at an omitted photo took EIO for proof of its loss.

**Fix.** The error now carries the difference, and that attempt fails on an I/O error. Logs had the same fault: one with an I/O error is now kept too. The simulation's check is restored.

**Cost.** A permanent bad sector under an omitted photo blocks the command until the operator removes the file, which the error or the server's log names.

**Tests.** `wholecluster.TestScenarios/acknowledge-with-an-io-error` and `acknowledge-with-io-errors-in-logs`. Both fail without the fix. The default sweep passes with the restored check.
