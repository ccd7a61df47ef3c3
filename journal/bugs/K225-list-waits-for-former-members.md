# K225: a listing waited for each silent former member

**Found by** an independent tester (a model): `List` took 169 s when its cached routes named 14 silent former members. It was complete.
Reproduced with servers in one process, where one volume took 42 s.

**Cause.** A page searched for a newer route only after all members had failed, at 3 s each.

**Fix.** A page that has taken 1 s starts that search, and restarts once if the route has changed. It costs one lookup per late page.

**Test.** `router.TestListingDoesNotWaitForEachSilentFormerMember`.
