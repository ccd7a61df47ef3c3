# K1240: a cancellation in a retired volume counted as done

**Found by** an independent tester of the clients (a model), by reading. A unit test confirmed it.

**Cause.** `CancelAttempt` returned nil for a fenced volume, which serves no photo. But a salvage or a restore reopens it, with the orphan, and the S3 gateway had dropped its row by then.

**Fix.** It fails, as a delete there does. The gateway repeats it until the volume returns, or until `bellstore-s3 acknowledge`.

**Cost.** A volume that stays retired needs that command.

**Test.** `router.TestCancelAttemptFailsInARetiredVolume`.
