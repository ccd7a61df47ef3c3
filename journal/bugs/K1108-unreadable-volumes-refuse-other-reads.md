# K1108: reads of unreadable volumes make a reader refuse others

**Open.** **Seen once by** an independent tester (a model): 24 HTTP reads of readable photos got 503 while dead servers made other volumes unreadable, and a p99 reached 8.6 s.

**Probable cause.** A read that cannot succeed stays open for 2 s, and counts toward the 1,024 open reads above which `CheckBacklog` refuses any read that would wait for a slot. The run itself was not traced.

**Test.** `saturation.TestManyReadsOfUnreadableVolumesRefuseNoOtherRead` is an expected failure with that error.
