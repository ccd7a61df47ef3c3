# K368: the expiry metric ignored `--tls-ca`

**Found by** an independent tester of the operator's tools (a model), by reading, and reproduced on real processes.

**How it showed.** With a root that expired in 3 days, `bellstore_tls_certificate_expiry_seconds` gave the 300 days of the node's certificate, so no alert preceded the outage.

**Cause.** The metric covered only the file of `--tls-cert`.

**Fix.** It also covers the longest-lived chain from that certificate to `--tls-ca`. Other certificates of that file do not count, so an old root may stay there.

**Cost.** One chain verification per scrape.

**Tests.** `transport.TestExpiryCoversTheIssuerInTheCAFile` failed before. On real processes, a master and a server report 3 days.
