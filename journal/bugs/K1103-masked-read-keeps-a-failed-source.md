# K1103: a reader with the read scope kept choosing a source that had failed

**Found by** an independent tester of the core (a model), on real processes.

No server reached another, and 4 had corrupt shards. A client with a `read` token got 0 to 2 of 60 photos, and one with a `shards` token all of them.

**Cause.** The masked shares depend on the set of their 10 sources, so one failure ended the call. The next call ranked the sources by their latency alone, and a source that fails quickly is a fast one.

**Fix.** The call starts again without a source that has failed, until fewer than 10 are left. An overload excludes no source, so it adds no work.

**Cost.** Up to 5 rounds of 10 requests for such a read.

**Test.** `photoservice.TestSharesComeFromOtherSourcesAfterAFailure`.
