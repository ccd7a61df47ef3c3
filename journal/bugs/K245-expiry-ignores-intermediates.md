# K245: The expiry metric ignored intermediate certificates

**Found by** a tester (a model) by reading, and reproduced in a unit test. No alert would have preceded the outage.

**Cause.** The metric read only the leaf.

**Fix.** It reports the earliest expiry in `--tls-cert`. A start still checks only the leaf, because peers may not need every certificate of the file.

**Test.** `transport.TestExpiryCoversIntermediateCertificates`.
