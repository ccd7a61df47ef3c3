# K291: One lost master keeps recovered masters from issuing their set

**Found by** a tester (a model) as a lead, and reproduced by a developer (a model).

**Symptom.** After a recovery on 3 new addresses, one lost master had returned before the new set was issued. The new masters led, but issued none.
When a second lost master returned, at any later time, the two elected a leader on their stale log, and the new masters stopped for good.

**Cause.** The fix of [K131](K131-minority-evicts-the-live-masters.md) lets one answering master protect its set, because empty masters on other addresses might be replaced ones that have returned.

**Fix.** A set lists the addresses of the earlier ones. A group that has none of them was started by an operator, so one master of the newest set no longer blocks it.
It still needs 15 s without a leader of that set, equal `--peers`, and the heartbeats of most servers.

**Cost.** An optional field of up to 32 addresses in each set. Addresses that were replaced before the first set with that field are unknown. If all of such a group
return empty while the current masters lack a quorum for 15 s, they take over as in K131, although one current master answers.
The masters of another cluster also have unused addresses, which caused [K295](K295-foreign-masters-evict-the-own.md).

**Tests.** The scenario `masters-lost-return-before-the-set` fails without the fix. `masters-replaced-empty-without-quorum` requires that former addresses stay blocked.
A script on real processes fails before and passes after.
