# K459: SVG, CR3, AVIF and RAW files got wrong content types

**Found by** an independent tester (a model). The bytes were exact, but a browser does not render an SVG of type `text/plain`.

| File | Stored type | Cause in mimetype 1.4.16 |
| --- | --- | --- |
| SVG after a byte order mark, a comment and a line end, or a prolog of over 4 KiB | `text/...` | It matches a few spellings, within 4 KiB |
| CR3 | `video/mp4` | It has no rule for the brand `crx ` |
| AVIF with the major brand `mif1` | `image/heif` | It ignores compatible brands |
| NEF, CR2 or DNG from a source that names its type | `image/tiff` | These are TIFF files, and an image signature replaced every declared type |

**Fix.** `encoding/xml` finds the root element of a text within 256 KiB, and all brands of the file type box count. A TIFF keeps a declared `image/x-...`, `image/vnd....` or `image/dng` that names no other known format.

**Not chosen.** `mimetype.Extend` and `SetLimit` are global, so the Go client would change them for its host program. Trusting every declared image type would keep the `image/jpeg` that many sources send for everything.

**Limit.** Without a declared type or a known extension, a TIFF-based RAW file is `image/tiff`. Stored photos keep their types.

**Test:** `contenttype.TestDetect`. On real processes, 72 of 72 reads of 18 files, stored in 4 ways, had a right type. The files had only their formats' headers.
