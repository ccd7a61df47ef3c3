# K250: Any incomplete volume kept a superseded server out

**Found by** a developer (a model), from rare failures of `wholecluster.TestSeeds` (seeds 91 and 241044) after the fix of K240.

**Cause.** A superseded server resumed only if no volume of the cluster might lack photos, also one of which its stopped copy had no log.

**Fix.** The leader's status tells whether an absent server is a replica of such a volume. If it is not, `check-stop` decides, which knows its reported files.
An earlier leader never says so, and the old rule then applies.

**The seeds** failed on a real need. The copy was a replica, and the other two restarted, so the volume was sealed as incomplete. A paused copy would
have the only log with the latest uploads if those two ran on old disks, so the original must wait. The test had destroyed the copy and restarted the original,
which was the documented step before K240. It now uses `--reclaim-id`: only after a minute, and only while a volume may lack photos or has lost its quorum.

**Cost.** None.

**Tests.** The scenario `successor-is-no-replica-of-an-incomplete-volume` of `wholecluster.TestScenarios` fails without the fix. `successor-has-a-needed-log` is the case of the seeds.

The automatic reclaim, with these checks and their tests, was deleted with [K442](K442-originals-displace-their-copies.md).
