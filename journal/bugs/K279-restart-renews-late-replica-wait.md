# K279: Each restart of the masters renewed the wait for a late replica

**Found by** an independent tester of salvage and retirement (a model). One replica of an incomplete volume was dead, and the masters restarted repeatedly. Two logs held deleted photos after 4 times `--max-garbage-age`.

**Cause.** The wait of K24 counted from the server's down time, which a start of all masters resets.

**Fix.** The volume's record keeps that time from the start of the wait.

**Cost.** Volume records have the optional key 10.

**Test.** `lifecycle.TestRestartOfTheMastersDoesNotRenewTheWaitForALateReplica` fails without the fix.
