# K1102: admission was often sized for one core

**Found by** an independent review (a model). **Fixed.**

**Symptom.** 4 of 15 nodes of a new cluster got a core count of 1 instead of 6. Until its restart, such a node paced handshakes and limited uploads as for one core.

**Cause.** `autotune` lowers `GOMAXPROCS` after 100 ms, and `admission.New` read it only after the server had opened its directories.

**Fix.** The package reads the count when the program starts. A field in `Config` would have left each new caller to repeat the mistake.

**Cost.** None.

**Tests.** `admission.TestCoreCountIgnoresALaterChangeOfGOMAXPROCS`.
