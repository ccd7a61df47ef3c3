# K50: A form with an unreadable second file got 201

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The first file was stored, and the second was dropped without an error.

**Cause.** `NextPart` returns a bare `io.EOF` both at the final boundary and in a truncated part header. `FileName` is empty for a malformed disposition, and for `filename*` in another charset than UTF-8.

**Fix.** `formBody` reports the end of the body as unexpected unless it follows the final boundary. A malformed disposition, and content under an empty filename, get 400. Any `filename*` makes a part a file.

**Test.** `httpapi.TestFormWithAnUnreadablePartStoresNothing` cuts a form at every byte, and fails without the fix. The tester's script passes.
