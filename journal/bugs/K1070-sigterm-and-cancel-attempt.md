# K1070: SIGTERM aborted a running download, and `CancelAttempt` ignored its deadline

**Found by** an independent tester of the API (a model). **Fixed.**

**Symptom.** A download of 30 MiB ended 10 s after SIGTERM, at 15 MiB. With 10 paused servers, `CancelAttempt` with a timeout of 200 ms returned after 5 s.

**Cause.** The drain had a fixed timeout. The cancellation waited for calls that, on purpose, outlive the caller's context.

**Fix.** After 10 s, the drain closes only the connections that have made no progress for 10 s. It ends after 80 s, before systemd would kill the node, so that no client can delay a restart without end. The S3 gateway drains likewise.
`CancelAttempt` stops waiting when its context ends, and its calls continue.

**Cost.** A stop takes up to 80 s beside slow transfers.

**Tests.** `transport.TestShutdownWaitsForATransferOnlyWhileItMakesProgress` and `router.TestCancelAttemptReturnsAtItsDeadline`.
