# K1460: a failback waits while one server of the returning site is down

**Open.** It loses nothing, and both sites serve every photo.

**Found by** an independent tester of the last fixes (a model).

**Symptom.** With 15 of 16 servers back, `site attach --wait` waits until the last returns, or an operator acknowledges. The mirrors have no covered time meanwhile.

**Cause.** The restarted site seals its volumes without a caught-up log, so those with a log on that server are incomplete. Since [K1385](K1385-lag-passes-an-incomplete-origin.md), an incomplete origin counts against the claim.

**Why that fix stays.** Without it, the command reports uploads as mirrored that only a stopped disk has. The leader cannot yet tell a volume that was sealed from two intact logs from one without any.

**Tests.** `sites.TestFailbackFinishesWhileOneServerIsDown` is expected to fail. The manual names the wait and its remedy.
