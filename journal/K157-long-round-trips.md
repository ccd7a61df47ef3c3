# K157: At long round trips, 4 faulty members make reads miss 2 s

**Found by** an independent tester of the read fixes (a model). Open; no fix was tried.

**Symptom.** At 80 to 90 ms with 4 members paused, 6 reads took up to 2.3 s, against 1 on 9004693. With 4 cut from their peers, both builds took up to 2.9 s.

**Cause, from the code.** A read waits for a peer's poll in flight, and then for its own. So a healthy read takes 3 round trips, and each further attempt pays the sync again.

**Test.** `saturation.TestFourPausedMembersFailNoReadAtALongRoundTrip` is the expected failure.
