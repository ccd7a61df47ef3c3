# K490: the records of a superseded fence released unsalvaged shards

**Found by** a developer (a model) who followed a lead: a fence is the only epoch that is committed without fencing the members' incarnation. Reproduced in the whole-cluster simulation.

**How it showed.** A sealed volume with 4 live members was discarded. Those stopped, the masters lost their log, and the other 10 returned, which put the volume back in service.
One of the 4 later got a shard again. After the next loss of the quorum, a salvage lost photos, and `retire` erased the shards of the returning servers, which could have decoded them.

**Cause.** The old record still said that the operator had given up every file, and no later record could replace it.

**Options.** Fencing the incarnation first needs 10 members, which such a volume lacks. A server could erase its record when it sees an unfenced placement, but it may be down from one fence to the next.
Epochs alone do not show whether two fenced placements descend from one fence.

**Fix.** A fenced placement carries its first fenced epoch, and a record counts only under that one. A placement that an earlier release has fenced or stored lacks the field, and accepts any record.

The same check now covers `RetiredEpoch`, which only the leader had compared: a wrong drop order could erase the files of a repeated salvage before its photos were uploaded.

**Tests.** The scenario `salvage-after-a-superseded-discard` fails without the fix. `dropcheck.TestSalvageRecordReleasesFilesOnlyUnderALaterRetirementOfItsFence` covers both rules.
