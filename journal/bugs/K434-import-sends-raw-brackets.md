# K434: An import of `IMG [1].jpg` failed on a strict source

**Found by** an independent tester of the bulk commands (a model), as a regression of [K400](K400-import-requests-another-path.md). `put` requested `/IMG%20[1].jpg`, which the JDK's HTTP server refuses.

**Cause.** The fix of K400 left brackets unescaped, while `net/url` escapes them in a path that it must encode.

**Fix.** If a path needs any escape, its brackets are escaped too. Any other path is sent as listed.

**Cost.** None measured.

**Test** that fails without the fix: `TestPutURLsKeepsTheEscapesOfAPartlyEscapedPath`, which had expected the raw brackets. On real processes, `put` requests `/IMG%20%5B1%5D.jpg`.
