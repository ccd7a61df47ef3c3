# K120: After a temporary failure, a repeated key got its second line's photo

**Found by** an independent tester of the data tools' fixes (a model). The repeat exited with 0, and printed the second photo's ID for both lines.

**Cause.** A run remembered a key only after a success, so the second line counted as the first.

**Fix.** It also remembers a failed first line, and fails the later lines of that key.

**Cost.** A later line is no fallback for a URL that fails.

**Tests** that fail without the fix: `TestImportFailsTheLaterLinesOfAFailedKey`.

The tester's script now passes.
