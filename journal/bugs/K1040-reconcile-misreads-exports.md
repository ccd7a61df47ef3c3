# K1040: `reconcile` listed photos in use as orphans, and the manual's command deleted them

**Found by** an independent tester of the operator's work (a model). sqlite3's table modes and psql's `wrapped` format gave 9 of 300 and 4 of 38 false orphans, and a UTF-16 file beside a UTF-8 one gave 10 of 300.
The manual's `reconcile && delete` then deleted them, although its comment asked for a check of the count.

**Cause.** The scanner ended a word at each NUL or line end, and refused only an export without any ID. Nothing bounded the delete.

**Fix.**

| Misreading | Check |
| --- | --- |
| UTF-16 or UTF-32, in any part | 13 letters or digits in a row that each precede a NUL. One stray NUL stays legal (K53) |
| A compressed part, such as a spreadsheet's own format | More than 10 distinct control characters in 4 KiB |
| A wrapped or cut ID | The first and last 13 characters of each other word are joined, on disk, with the 20 substrings of each orphan |
| An export that ended early | An orphan must be absent from both exports. The manual has two steps, and `delete --max-count` deletes nothing past the confirmed number |

Joining wrapped cells was rejected, because each layout differs and a cut cell cannot be restored. So was refusing each word that starts like an ID: it misses a cell that wraps in the first characters,
and blocks on a fragment that harms nothing. 13 characters hold the volume and the whole key. With 12, a word would match 16 neighbors.
The ends of a word that belong to a whole ID are left out, or a spare copy would match its twin by their equal checksums.

**What no check sees.** IDs in hexadecimal or base64, or in pieces of under 13 characters, in a part of an export whose other IDs are whole. The count is the guard against those.

**Checked** with 105 variants of CSV, JSON and text files, 16 layouts of psql and 15 of sqlite3. Each gave the right orphans or an error with the cause.

**Cost.** A million rows with 1% orphans take 3.7 to 3.9 s instead of 2.3 to 2.7 s, without the listing (3 alternating runs on a busy machine).
Up to 42 bytes of temporary files for each other long word, and 420 for each orphan. A photo whose row is removed during the grace period is found by the next run.

**Tests.** `TestMisreadPartOfAnExportIsRefused`, `TestTextThatHidesNoIDIsAccepted` and `TestReconciliationSparesAnUploadInFlight`.
