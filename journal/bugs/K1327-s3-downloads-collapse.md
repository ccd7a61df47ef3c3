# K1327: above 30 large downloads, the S3 gateway aborted them

**Found by** an independent tester of the clients (a model). 48 clients at 2 MiB/s completed no download of 32 MiB in 40 s, and 385 were aborted after status 200.

**Cause.** The gateway's listener left the kernel 4 MiB of unsent bytes, so a write blocked for over 500 ms, and every steady reader counted as lagging.
A download also gave its memory up after each photo, and then lost it to newer requests.

**Fix.** The listener limits the unsent bytes, as the nodes' does. A download reserves its largest photo once. The same run completes 60 downloads, aborts none, and refuses the excess with 503.

**Cost.** None that we measured: 24 MiB took 21 to 22 ms before and after.

**Tests.** `TestAPI/*/memory_of_a_download` and `transport.TestHTTPServerBuffersLittleForAClientThatDoesNotRead`.
