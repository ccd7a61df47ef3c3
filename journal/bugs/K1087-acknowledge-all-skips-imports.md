# K1087: `acknowledge --all` left the survivor UNREADABLE

**Found by** an independent tester of the two sites (a model).

**Symptom.** The other site was lost during imports. The command exited with 0, and 7 to 9 volumes stayed unreadable.

**Cause.** It took a volume without an index only by name, because its replicas might be restarting.

**Fix.** At a detached site it also takes the volumes that await their import, which have no replicas. It fails for a mirror that is not sealed yet, which would become incomplete afterwards.

**Cost.** The command may need repeating in the first seconds after a detach.

**Tests.** `sites.TestAcknowledgeAllCoversTheVolumesThatWereNeverImported`.
