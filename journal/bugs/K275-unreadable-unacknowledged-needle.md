# K275: A bad sector in a needle that was never acknowledged kept a log for ever

**Found by** an independent tester of the fixes to logs and drops (a model). A late log had such a needle, which the complete index lacked. The log kept its deleted photos, `compact --wait` and `drain` failed, and no command released it.

**Cause.** The leader's check took the I/O error for damage and ordered the drop. The server took it for an intact needle and refused (K177).

**Fix.** Under a complete index the needle was never acknowledged, so an unreadable block releases it as a checksum mismatch does. Under an incomplete index an I/O error still keeps the log (K6).

**Cost.** None.

**Test.** `dropcheck.TestFileIsErasedOnlyWithItsEvidence` fails without the fix.
