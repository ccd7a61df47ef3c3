# K1323: a detected content type made valid content unstorable

**Found by** an independent tester of the clients (a model). HTML with `<meta charset=utf-8/>` or a template in its charset gave 503 through S3 at every retry, and failed through the HTTP API and `put` without a type.

**Cause.** mimetype copies the declared charset into its result, and the upload then refused that type. The S3 gateway lets the client detect the type of every photo.

**Fix.** An invalid detected type loses its parameters, for every caller.

**Cost.** One validation.

**Test.** `contenttype.TestDetect`.
