# K330: a log that was truncated during an append still counted

**Found by** the developer of K141's fix (a model). On real processes, with `fstat` delayed to widen the race, a log was truncated to 0 bytes, and its volume stayed writable and healthy.

**Cause.** A truncation between the size check of [K141](K141-append-hides-truncation.md) and the write leaves a hole, and the expected size.

**Fix.** If the log has grown, the periodic check reads the salt of the frame that was the last at the previous check. If that is zeros, every needle counts as damaged until it is verified, and the volume is sealed.
`SEEK_HOLE` was rejected, because a crash and a compressing file system also leave holes.

**Limit.** Such a truncation that spares that frame removes at most about 2 s of uploads. It equals an overwrite with zeros, which a read, a scrub or a restart finds.

**Cost.** One small read per growing log every 2 s.

**Test.** `needlelog.TestTruncationAfterTheSizeCheckOfAnAppendIsDetected` failed before. On real processes, the volume is sealed.
