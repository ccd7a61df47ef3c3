# K450: `status` printed HEALTHY, and did not name a failed directory

**Found by** an independent tester (a model), with 12 directories per server. Only `--json` had the path.

**Fix.** `status` lists each failed directory with its server and its error, and is DEGRADED. The directory stays out of service until an operator acts, like an unusable server.

**Tests.** `cli.TestStatusNamesFailedDisksCutLinksAndUnknownSizes` and `tolerance.TestEachFaultOutsideTheVolumesDegradesTheVerdict`.
