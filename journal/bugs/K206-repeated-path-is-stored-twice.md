# K206: A file that two arguments named was stored twice

**Found by** a developer (a model) who followed the open leads. `put --manifest M a.jpg a.jpg` printed two IDs, and a repeat only one of them.

**Cause.** The manifest's indexes cover only earlier runs.

**Fix.** With several arguments, `put` keeps the files of this run in the temporary table that an import has for its keys, and prints the first ID again.

**Cost.** That table, with about 130 bytes and the path for each file.

**Test** that fails without the fix: `TestFileOfSeveralArgumentsIsStoredOnce`. On real processes, both lines now have one ID.
