# K1241: one cancellation in an unavailable volume delayed every delete by up to 10 s

**Found by** an independent tester of the clients (a model), by reading. A test on real processes confirmed it.

**Cause.** The collector waited for the cancellations of a batch. One that cannot finish lasts 10 s, and is then due again at once.

**Fix.** The cancellations of up to 12 batches run in the background.

**Cost.** Up to 384 concurrent cancellations per gateway instead of 32. A delete in an unavailable volume still holds the collector for the client's 3.5 s of retries.

**Test.** `TestRecovery/stuck_cancellation`.
