# K1281: a quoted-printable part of a form was decoded and stored

**Found by** an independent tester of the API (a model), as a lead. **Fixed.**

**Symptom.** A file part with `Content-Transfer-Encoding: quoted-printable` got 201, although the manual refuses encoded uploads, and `base64` got 400.

**Cause.** `multipart.Reader.NextPart` decodes that encoding, and removes the field before the server checks it.

**Fix.** The server uses `NextRawPart`.

**Cost.** Such a part gets 400.

**Tests.** `httpapi.TestUploadFieldsAreHonoredOrRefused`.
