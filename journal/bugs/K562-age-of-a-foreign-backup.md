# K562: a cluster showed the age of another cluster's backup

**Trigger.** A cluster was restored beside the running old one. Its status and its metric showed an age of 7 s, although none of its uploads was backed up, so the alert on the age stayed silent.

**Cause.** The leader published the time of every checkpoint that it read.

**Fix.** It publishes none unless it is the owner. `backup verify` names the owner.

**Test.** `backup.TestRestoreFinishesWhileTheSourceDeletesAndCompacts`.
