# K91: An idle server refused a few chunked uploads

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The fourth concurrent upload of 12 MB got 503 `overloaded`.

**Cause.** A buffer grew 16-fold, so 8 MiB of an undeclared length were charged as 64 MiB.

**Fix.** It doubles. The cost is one more copy of at most the photo's size for an HTTP upload, which was not measured.

**Test.** `admission.TestUploadIsChargedForAtMostTwiceItsBytes` fails without the fix. The tester's script passes.
