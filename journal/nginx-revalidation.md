# Caching in nginx without serving a deleted photo

**Problem.** Photos are served with `Cache-Control: public, no-cache`, so that a cache revalidates each hit
and a delete takes effect at once. nginx treats `no-cache` as "do not store", and so would cache nothing.

**Options.** Only the last was built.

- Ignore `Cache-Control` and set `proxy_cache_valid 1s`. A deleted photo stays readable until the entry
  expires, which breaks the delete promise.
- Send `X-Accel-Expires: @1` from the servers. nginx then stores the response as already expired. This adds a
  header for one proxy to every response.
- Add that header in an inner nginx server on a Unix socket. This costs one local hop, which was not measured.

**Choice.** The inner server, because it is correct and needs nothing from the store.
`TestNginxNeverServesDeletedPhoto` shows `MISS`, then `REVALIDATED`, then 404 for plain, range, conditional
and HEAD requests directly after a delete that nginx did not see (nginx 1.22.1).

**Deleted bytes in the cache.** `inactive=1h` counts from the last request, and a 404 was not stored, so a deleted photo that
stayed linked from a page stayed on disk for good. The inner server now marks every response as storable and expired, so the
404 replaces the file. The cost is a small entry per invented ID, and a miss after a 503. A timer that empties the cache
daily was rejected: it is a second file to install, and it discards every live photo too.

The cache was later [removed](bugs/K44-nginx-damaged-cache.md), because nothing verified its files.
