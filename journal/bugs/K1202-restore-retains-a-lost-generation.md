# K1202: a repeated restore left a whole volume incomplete

**Found by** an independent tester of the operators' tools (a model), by reading.

**Trigger.** A volume loses all shards, and its first restore misses a segment. The operator puts that back, and repeats it. Every photo is then served, but the volume stays incomplete.

**Cause.** The first restore retains the lost generation, in case its servers return. An encode that cannot read the index of a retained generation took the result for incomplete, even if its source listed every photo.

**Fix.** A source that is final makes the retained generations unnecessary. They stay if it fails to supply a photo.

**Cost.** None.

**Tests.** `wholecluster.TestScenarios/restore-after-a-missing-segment`.
