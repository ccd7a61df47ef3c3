# K1420: the status said "all data is readable" beside three rolled-back logs

**Found by** a developer (a model), in the output of the script of [K1001](K1001-accepted-rollback-gives-404.md) after its fix. 60 of 60 photos gave 503 under that line, until the seal marked the volumes as incomplete 30 s later.

**Cause.** An unsealed volume counted as lacking photos only if a log had a mark. Logs that are rolled back, or older than their volume, have none.

**Fix.** A replica reports a rolled-back log. A volume with uploads may lack photos while none of its logs is complete, and each is rolled back or empty.

**Tests.** `wholecluster.TestScenarios/accepted-rollback-past-the-upload-mark` and `successors-are-rolled-back`.
