# K400: An import requested another path than the listed one

**Found by** an independent tester of the clients (a model). For `/café%2B1.jpg`, `put --from-urls` requested `/caf%C3%A9+1.jpg`. A source that decodes `+` as a space returned another photo, and the command exited with 0.

**Cause.** If a path has any character that needs an escape, `net/url` discards its spelling and encodes the decoded path. That also affected `%2F`, and the target of a redirect.

**Fix.** `put` escapes only those characters, in the listed URL and in each `Location`.

**Cost.** None measured. A key that an earlier release has stored keeps its photo, unless its manifest is compared (K156).

**Test** that fails without the fix: `TestPutURLsKeepsTheEscapesOfAPartlyEscapedPath`. On real processes, the key now gets the listed photo.
