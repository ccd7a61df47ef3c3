# K1363: a second SQLite restore accepted a foreign log

**Found by** an independent tester of the first fixes (a model), who restored one snapshot, killed the gateway, and installed a later snapshot beside the log. Keys of that snapshot gave 404, and the integrity check passed.

**Cause.** The fix of [K1023](K1023-sqlite-restore-beside-old-log.md) numbered the commits, and a restored index uses the numbers after its snapshot again. We had judged such an overlap unlikely, but two restores in a row are just that.

**Fix.** Each commit has a random stamp, and names the previous one.

**Cost.** None: both are in the page that the commit writes anyway.

**Test.** `TestSQLiteRefusesTheLogOfAnotherRestore`.
