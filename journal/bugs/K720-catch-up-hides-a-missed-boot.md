# K720: a catch-up hid a rollback that a peer had reported

**Found by** reading, as a lead of [K591](K591-rolled-back-journals-return-a-delete.md), and confirmed by a tester (a model) in the rules. It was not run on real processes.

A peer that knows a missed boot refuses the poll at once, but only the gossip loop marks the rollback, 100 to 500 ms later. If 9 other peers did not know that boot, the server caught up first.
Its establishment passed the missed version, so nothing was ever marked: neither its journals nor its logs. The check for a running clone was skipped too.
With 10 rolled-back members and the last holder of a tombstone down, the volume then served the deleted photo. That exceeds the 4 old disks of the assumptions, but the damage had been detected.

| Option | Verdict |
| --- | --- |
| Mark the rollback when the refusal arrives | The mark needs a call to the missed boot's address, and two disk writes. The rules do no I/O |
| Remember the missed boot past the establishment | The volume would already have answered reads |
| No catch-up while a missed boot is unresolved, and the journals count as rolled back for the peers meanwhile (chosen) | Two conditions. A server that most peers refuse already waited as long |

**Late refusals.** A refusal that followed the first 9 replies marked nothing. The first catch-up now waits until every peer has replied or failed, for at most 100 ms after its quorum. A start beside a silent peer takes that much longer.

| Option | Verdict |
| --- | --- |
| Wait for the polls' timeout | 1 s beside any dead machine, which is half of a read's bound |
| Undo the catch-up when a refusal arrives | The rolled-back members get theirs at different times, and each would catch up again from the others |

**Limit.** A peer that answers later reveals nothing. No rule can change that: 10 members must serve while 4 are down, and until such a peer answers they see just that.

**Test.** `readbarrier.TestRefusedBootCatchesUpOnlyAfterItsRollbackIsMarked` fails without either condition.
