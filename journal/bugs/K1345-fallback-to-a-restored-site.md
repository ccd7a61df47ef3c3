# K1345: a gateway returned deleted photos from a restored peer

**Found by** an independent tester of the two sites (a model) as a lead, and shown by an independent tester of the operator's tools (a model).

**Symptom.** The lost site was restored from its backup. Before the attach, the survivor's gateway returned up to a quarter of the deleted photos.

**Cause.** The first answer of either site was final, and a restored volume has no attachment that would withhold it.

**Fix.** A reader uses no answer from a peer's copy that is imported and has never merged. It checks the placement before and after the read.

**Cost.** One lookup for such a volume, and no fallback to it before the attach.

**Tests.** `fallback.TestUnmergedRestoreAtThePeerIsNoSource`.
