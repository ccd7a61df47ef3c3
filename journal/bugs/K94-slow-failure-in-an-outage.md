# K94: while no node answered, a read took up to 7 s to fail

Found by an independent tester of the history (a model).

**Cause.** After its deadline, a read waited for the route search in progress, which has several timeouts in a row.

**Fix.** It waits only if none of its searches has failed yet, and some node has sent a byte in the last second. That keeps the exception for distant clients.

**Cost.** None measured.

**Test.** `router.TestReadFailsOnTimeWhileNoNodeAnswers`.

**Rerun.** The tester's case, a pause of all nodes for 20 s, passes. A read that is still open when the nodes return can take longer; see K11.
