# K19: a popular photo on a saturated owner missed the bound

Found by the project's saturation simulation, when one reader's photo needs 1.8 times its owner's link.

**Cause.** A reader learned of the popularity only from a reply. By then, more of its reads were queued for the owner than the budget could hedge.
The fix for K10 alone did not help.

**Fix.** A reader takes a photo for popular at its second late reply within 2 s. Four runs then had no failed or late read.
Pricing a popular photo's coordinator as a cache hit was tried too. Alone it left 25 and 27 misses, and it was dropped.

**Cost.** Such a photo may be reconstructed and cached earlier than before.

**Test.** `saturation.TestPopularPhotoThatExceedsItsOwnersLinkFailsNoRead`.

**Real processes.** The bug did not show there. With an owner limited to half of the photo's traffic, neither the old nor the new client failed any of 45,000 reads.
