# K252: A drain succeeded for a stopped replica that had run without its log

**Found by** an independent tester of the [fix of K235](K235-drain-of-the-last-log.md) (a model). Two replicas lost their logs, and the third ran with that disk unmounted while the volume was sealed as incomplete.
It was stopped, its drain succeeded, and it left `status` although its disk had the only log.

**Cause.** The volume's record kept only the replicas that were down when the placement dropped them.

**Fix.** It keeps all of them while the volume may lack photos. Each use omits the live ones, unless a directory of theirs is out of service: a further tester (a model) drained such a server while it ran.

**Cost.** Until `acknowledge`, the drain also fails for a stopped replica whose log was encoded.

**Test.** `lifecycle.TestReplicaThatRanWithoutItsLogIsNotDrainedOnceItStops` and `TestRunningReplicaIsNotDrainedWhileADirectoryIsOutOfService` fail without the fix.
