# K79: A replaced master that starts once more is a fourth voter for good

**Found by** two independent testers, of the protocols and of the operations (both models).

**Symptom.** `status` stayed DEGRADED, and one further failure ended the quorum.

**Cause.** Any master outside the configuration asked to join, and the leader added any caller.

**Fix.** A master that a [newer set](K80-second-raft-group.md) omits does not ask, so it cannot displace a successor that is down.
One whose disk is empty does ask, and the leader refuses it if its `--peers` omit a running master. It does not ask again before its next start.

An empty master with the old flags, started while its successor is down, still replaces it. That is the documented procedure, and leaves 3 voters.

**Cost.** A replacement that is started before the old master stops must be restarted afterwards. A return to an old address needs an empty directory.

**Test.** The scenario `masters-one-replaced-returns`. `replaced_master_returns.py` and `replaced_master_rejoins.py` pass.
