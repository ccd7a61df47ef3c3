# K1225: a site without any headroom fails the deletes of the other's new volumes

**Found by** the developers, as the remainder of [K1082](K1082-no-space-for-mirrors.md). Such a delete gives 503 until the site gets space, or is detached.

**Cause.** A delete needs the journals of both copies. The site creates no copy, because its later import would use the reserves for repairs.

**Not yet tried.** A copy that has only its journals, and whose import waits for headroom.

**Test.** `placement.TestSiteWithoutHeadroomHasTheJournalsOfAMirror` is expected to fail.
