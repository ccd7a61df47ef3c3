# K334: a photo full of its volume ID slowed a start after header damage

**Found by** reading the code (a model), and reproduced on real processes. With one such photo of 20 MiB behind a zeroed start, the server was ready after 10.5 s.

**Cause.** The search of [K176](K176-damaged-start-loses-log.md) read 256 KiB again for each occurrence of the volume ID.

**Fix.** It reads each window once, and checks every occurrence in memory.

**Cost.** None.

**Test.** `needlelog.TestSaltSearchReadsEachWindowOnce` failed before. On real processes, the server is ready after 0.4 s.
