# K356: A key whose first line was rejected got the photo of its second line

**Found by** an independent tester of the clients (a model). The first line of a key had a `#` in its URL. After the user had corrected it, `put --from-urls` printed the ID of the second line's photo for both lines, and exited with 0.

**Cause.** A line that the parser rejects never reached the table of keys, so the second line counted as the first.

**Fix.** A rejected line, or one that is skipped within a quoted cell, records its first cell as a failed key, in the order of the input.

**Cost.** None measured.

**Test** that fails without the fix: `TestImportFailsTheLaterLinesOfAKeyWhoseFirstLineIsRejected`. On real processes, the key now gets the first line's photo.
