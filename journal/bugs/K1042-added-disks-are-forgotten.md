# K1042: a server forgot its added disks, and started empty with a new ID

**Found by** an independent tester of the core (a model). After `disk add`, a drain of the configured disk and its removal, a new `--log-dir` or host name gave 14 of 14 servers a new ID, and 60 of 60 reads failed.

**Cause.** Only the host's list named the added disk, and a start looked for it under a digest of the host name and all configured paths.
The same mistake was wider: an empty directory beside an unmounted one also made a new server.

**Fix.** A start reads all lists of the host, and any trace of an earlier server ends it. [The design](../disk-identity.md) has the rules.

**Cost.** A first start with one broken directory needs `--accept-missing-directories` once.

**Tests.** `TestAddedDirectoryIsFoundAfterAChangeOfTheConfiguration`, also with the lists of 8072b2b, and `TestTraceOfAnEarlierServerPreventsANewIdentity`.
On real processes, 14 servers whose disks 8072b2b had replaced kept their IDs when the upgrade also added `--log-dir`.
