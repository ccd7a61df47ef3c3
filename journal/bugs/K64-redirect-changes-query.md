# K64: A redirect that changed only the query stored a placeholder

**Found by** an independent tester who followed the open leads (a model). `/image?id=2` redirected to `/image?id=placeholder`, whose bytes were recorded.

**Cause.** `checkRedirect` compared only the path.

**Fix.** The queries must be equal too, apart from their order and the parameters that select no resource: `proxied` of SeaweedFS, and `rk` and the signature of S3.

**Cost.** A redirect that adds or drops any other parameter fails its line.

**Tests** that fail without the fix: `TestImportFollowsOnlyRedirectsThatKeepTheQuery`.

The tester's script now passes: that line fails. `TestImportFromSeaweedFS` still passes with SeaweedFS 4.18.
