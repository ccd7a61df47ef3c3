# K106: Four kinds of HTTP delete got a wrong answer

**Found by** an independent tester of the clients and the operator's tools (a model).

**Symptom.** A batch on a master got 404. A batch with `ids` twice deleted only the second list. `ID.jpg` failed in a batch. `DELETE //v1/photos/ID` got 307, so `curl -f` succeeded and the photo stayed.

**Cause.** The check for photo paths omitted the batch path. encoding/json lets a repeated field replace the first. Only single deletes trimmed the extension. `http.ServeMux` redirects a path that is not clean.

**Fix.** The master answers 400, the batch is parsed by tokens and trims extensions, and every node merges repeated slashes. Dot segments still redirect: resolving them could reach a path that nginx has refused.

**Test.** `httpapi.TestDeletesAcceptAnExtensionAndRepeatedSlashes`, `TestNodeWithoutPhotosAnswersNoBatchDeleteWithNotFound` and `TestMalformedBatchDeletesNothing` fail without the fix. The tester's script passes.
