# K1221: a client failed the reads of a reopened volume

**Found by** the [simulation of two sites](../site-simulation.md), as a covered time that a read contradicted.

**Symptom.** A volume was retired, and then restored from the other site. A client that had cached the retirement gave 503 for its photos.

**Cause.** A retired placement was the one cached entry that a read trusted. Only a later fetch of the whole map replaced it.

**Fix.** A client that fails on such an entry first asks the servers for the current one.

**Cost.** Five lookups for a failed read of a retired volume. Concurrent reads share them.

**Tests.** `router.TestFirstReadOfAReopenedVolumeSucceeds`.
