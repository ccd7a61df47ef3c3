# K7: A new client uploads to another cluster that has most of its endpoints

**Found by** the design review of cluster identity (a model). Fixed, with a stated limit.

**Symptom.** With 2 endpoints of another cluster and 1 of its own, a new client's upload was acknowledged by the other cluster. Both clusters had one key, or none.

**The wrong guess.** This page first argued that no fix exists, because the same configuration and replies describe a client of the other cluster with one stale endpoint.
That holds only while the endpoints are all that a client knows, and while it is promised to use the majority. Both were our own choices.

**Fix.** A client takes the cluster's ID from `Config.ClusterID`, `--cluster-id` or its token, and asks nobody. A node refuses a token that names another cluster, which covers HTTP callers.
Without an ID, every answering endpoint must agree before an upload, a listing or a command. A read needs no agreement, because the volume ID tells the clusters apart.

| Option | Why not |
| --- | --- |
| Require the ID | Every program that follows the released docs would stop, also with correct endpoints |
| Keep the shortcut of a majority | The minority's answer is the evidence. The cost of waiting is 1 s, once, for a client without an ID that has a paused endpoint |
| Bind a client as soon as its endpoints agree | If only a foreign endpoint answers for a moment, a long-lived reader would get 503 for good. It binds at the first answer that lists a volume, as before |

**Limit.** A client without an ID whose only answering endpoints are foreign has the configuration and the replies of a correct client of that cluster, which must upload.

**Tests.** `product.TestClientsTellTwoClustersWithOneKeyApart` and `transport.TestIdentifyCluster`. The first replaces `bulk.TestListUsesTheClusterOfMostEndpoints`, which required the vote.
