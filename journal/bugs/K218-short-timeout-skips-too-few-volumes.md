# K218: With a short timeout, get and put waited for each ID in a full outage

**Found by** an independent tester of the fix of K205 (a model), which caused it. With `--timeout 2s` and 6,000 IDs of 21 volumes in mixed order, under 600 IDs were reported in 90 s.

**Cause.** A volume was skipped for as long as one request fails, so no more volumes were skipped at a time than there are workers.

**Fix.** A skip lasts one timeout for each volume that has failed since the last success. A success shortens it to one timeout again.

**Cost.** Once every volume of the input is skipped, a recovery of the cluster is noticed later: after up to 63 timeouts instead of one.

**Tests** that fail without the fix: `TestOutageOfFewVolumesInMixedOrderSkipsTheirIDs`, `TestSuccessEndsTheExtendedSkipOfAVolume`.
