# K523: a server that kept restarting postponed the rack tolerance for good

**Found by** an independent tester (a model), in a rolling upgrade of 20 servers after a rack's outage. 25 volumes depended on one rack for the whole upgrade and for 30 s more,
although the manual promises a start within 30 s. A server that restarts every 20 s, or a long rolling restart, would extend that without bound.

**Cause.** The moves for the rack tolerance shared the timer of the moves for the load, which every change of any server set back by 30 s.

| Option | Verdict |
| --- | --- |
| Never wait | A rolling change of `--rack` would move slots to the first relabeled servers, and later back |
| Bound the wait by a constant | The same in a large cluster, whose relabeling outlasts any bound |
| **Wait only after a change of the racks** | Chosen. A registration or a new label is an operator's action, and ends. Moves for the load still wait after every change |

**Tests.** `scheduler.TestServerThatKeepsRestartingDoesNotPostponeTheRackTolerance` failed before. `TestNoSlotMovesWhileTheRackLabelsAreChanging` pins the wait that remains.
