# K712: reconcile took a photo in use for an orphan

**Trigger.** The export may have "any text format", but an ID counted only as a whole word. PostgreSQL's `COPY` writes a line break as `\n`, a URL has `%2F`, and JSON may have `\u002f`.
Each joins its last characters to the ID that follows. The photo was listed in `orphans.txt`, which the manual passes to `delete`. The script of f728bdf had the same rule.

**Fix.** Every 32 characters of a longer word in the second export keep a photo from counting as an orphan. Decoding known escapes would have left the others, and names such as `IDx200`.
Such a match never counts as missing, because any long word has some. Only those of listed volumes are stored, so a column of base64 does not fill the disk.

**Test.** `TestIDBesideAnEscapeOrLettersIsNoOrphan`.
