# K336: a tombstone that an encoder of 9004693 lost can still restore its photo

**Found by** the developer of K255's fix (a model), and reproduced on real processes whose journals were edited to that state. A repeated `DELETE` gets 404 and stores nothing.
A log from before the seal then turns up, and the photo is readable again. No delete of it was ever acknowledged.

**Cause.** [K255](K255-encoder-applies-an-unreplicated-tombstone.md), before the upgrade: the needle is absent from a complete index, and its only tombstone is lost.

**Still open.** No server has the tombstone any more, and the next compaction also erases the count of bytes that hints at it. The files then equal those of an
acknowledged photo that a seal from three old logs has omitted, which the late log must restore. So no rule for late logs can be right in both cases.

**Tried.** A tombstone for every ID that a sealed index lacks makes the test pass. But invented IDs then fill the journals of every volume for good, and `DELETE` loses its 404.
It also does nothing for a repeat that the earlier release has answered. It was undone.

**Test.** `faults.TestPhotoOfATombstoneThatAnEarlierEncoderLostStaysNotFound` is the expected failure.
