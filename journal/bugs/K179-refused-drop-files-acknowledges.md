# K179: A refused `acknowledge --drop-files` still acknowledged the loss

**Found by** an independent tester of the fixes to logs and drops (a model). The command failed for a directory that was out of service. Yet `status` printed HEALTHY, `list` omitted 4 recoverable
photos, and `check-stop` printed SAFE for a holder of their shards. A failure for an I/O error (K6) had the same effect.

**Cause.** The request committed the acknowledgement together with its intent, and a failure ended only the intent.

**Fix.** The intent carries the generation. The leader commits the acknowledgement once the files are dropped, and then ends the intent.

**Cost.** The volume stays `incomplete` while the command runs. Intents have the optional key 7. A leader of an earlier version fails such an intent, and drops nothing.

**Tests.** `wholecluster.TestScenarios/acknowledge-with-an-io-error`, `acknowledge-with-a-failed-directory` and `acknowledge-with-an-unwritable-server` check the three commands after the refusal. They fail without the fix.
