# K67: Failing URLs stopped every repeat of an import

**Found by** an independent tester of the data tools (a model). After 100 adjacent URLs with status 500, 50 of 400 available photos were imported.

**Cause.** A source's failure had the code of a cluster outage, and counted toward the stop.

**Fix.** Such a failure has its own error type, which the count ignores.

**Cost.** An import from a source that is down tries every line.

**Tests** that fail without the fix: `TestImportContinuesAfterAnyNumberOfSourceFailures`.

The tester's script now passes: 400 of 400 are imported.
