# K82: One server without free inodes blocks the masters' recovery

**Found by** an independent tester of the distributed protocols (a model).

**Symptom.** Masters on empty directories never settled if that server reported first.

**Cause.** The leader asked only the first reporter for a placement, with a fence, and the server failed the call if it could not store the fence.

**Fix.** A retry asks every server that reports the epoch. The only holder may be the full one, so a server that cannot store the fence
returns its placements without an incarnation. The leader adopts them, and does not count the server as fenced.

**Cost.** Up to 13 more fences for a volume whose first one has no effect within 1 s.

**Tests.** The scenario `masters-recovery-with-unwritten-fence`, and `lifecycle.TestAdoptionAsksEveryReporterAfterASilentOne`. `full_server_blocks_master_recovery.py` passes.
