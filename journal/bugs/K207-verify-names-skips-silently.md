# K207: put --verify-names skipped photos without a notice

**Found by** a developer (a model) who followed the open leads. A restore omitted `photos/20270109/`, and did not say so.

**Cause.** That name is also a volume ID, so the directory was entered. Its files, of other volumes, were skipped one by one, and only directories had a notice.

**Fix.** Such a directory gets a notice too.

**Test** that fails without the fix: `TestVerifiedUploadSkipsSnapshotDirectories`.
