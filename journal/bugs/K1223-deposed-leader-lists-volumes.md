# K1223: a deposed leader's volumes counted as all of its site

**Found by** an independent tester of the operator's tools (a model), by reading.

**Symptom.** The other site's listing and covered time could omit the volumes that a newer leader has created. Nobody has reproduced that omission.

**Cause.** `ListSiteVolumes` was answered by any master that believed itself the leader.

**Fix.** It first polls its followers. Raft does not depose masters that a recovery has replaced, so it also reports that it may lack volumes while most servers send it no heartbeats.

**Cost.** Five polls of the followers per second. Replaced masters still answer until their servers' heartbeats time out.

**Tests.** `sites.TestLeaderWithoutServersProvesNoVolumeSet`. The poll has no test of its own.
