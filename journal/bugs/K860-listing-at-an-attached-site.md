# K860: a listing failed at every attached site

**Found by** the developer of the mirroring (a model), before the release.

**Cause.** The logs of a mirror prove no absence, and an attached site always has unsealed mirrors. So `list` and `reconcile` failed unless the client had
an admin token of the peer. That failure also hid a wrong result: the leader proved only its own set of volumes, and a client ignored a peer that did not answer.
A listing could thus omit a volume that had no mirror yet.

**Fix.** The first member that answers replaces its incomplete page with a complete one of the peer, through `ExportPage`. That method never forwards, and ignores an
acknowledged loss, because the caller may have those photos. The leader confirms its volumes only after a comparison with the peer that began after the request.

**Rejected.** Giving `ListPhotos` the scope `site`, which would change the errors of clusters without a peer. Forwarding at every member, which costs 14 timeouts in a partition.

**Cost.** One call between the sites for each page of an unsealed mirror, and up to 200 ms for the volumes.

**Tests.** `sites.TestListingHasEveryUploadOfThePeerSiteOrFails`.
