# Two sites

This page moves to docs/sites.md once the capability is released. Until then, build with `go build -tags preview ./cmd/...`.

Two *attached* clusters mirror each other's volumes under the same photo IDs. Each takes uploads and serves reads by itself, and asks the other for what it cannot answer.
Each needs the space for all photos. `bellstore cluster up --sites 2` runs both on one machine.

- **No read at either site that starts after a delete's acknowledgement returns the photo.** So a delete needs both sites. Otherwise it gives 503 `peer_unconfirmed`, and may still take effect.
- An upload reaches the other site within seconds, and is lost if its site is lost first. `POST /v1/photos?durability=both-sites` and `put --durability both-sites` wait for the other site, or fail.
- A site whose servers have all restarted serves nothing by itself until it reaches the other site's leader, or you detach.

## Set up

Each site has its own cluster ID, key and masters. Every node must reach every node of the other site on its TCP port. A node with these settings can no longer run an earlier release.

1. At each site, run `bellstore token --key-file cluster.key --scope site --lifetime 8760h`. Copy the token to the nodes of the *other* site. It can read and delete every photo. Nodes reload its file.
2. Add these flags to every master, server and gateway, in a rolling restart:

   ```sh
   --peer-site-endpoints OTHER_MASTERS --peer-site-cluster-id OTHER_ID --peer-site-token-file FILE
   ```

3. At either site, run `bellstore site attach --wait`. It returns once each site has the other's photos and deletes, and continues if you interrupt it. Deletes give 503 until the other site has created the volume's mirror.

`get`, `put`, `list`, `reconcile` and `bellstore-s3` take the same flags, with a token for their own work. In Go, set `Config.PeerSite`. Without them a client uses one site, where `list` fails on unsealed mirrors.

`bellstore site status` and the dashboard show the lag in both directions. `deploy/preview` has alerts and Grafana panels.
`bellstore restore --from peer VOLUME` restores a lost volume.

## Fail over

The surviving site serves reads and uploads without any step. To let it delete, and restart, alone:

1. **Stop every server and master of the other site**, or cut their power. Paused or unreachable is not stopped.
2. Run `bellstore site detach --peer-is-stopped`. Deletes work again within seconds.

The mirrors that were writable become incomplete, so an ID that they lack gives 503. If the other site is gone for good, run `bellstore acknowledge --all`.

## Fail back

Start the stopped site, and run `bellstore site attach --wait` at either one. The returning site serves a volume only once it has the deletes that it missed, and until then reads from the survivor.
Uploads that only it had are copied too.

To replace a lost site, detach first. Create an empty cluster, set it up as above, and point the survivor's flags at it.

## What a wrong detach risks

No detach loses a stored photo or a delete. A wrong one lets reads return deleted photos:

| Mistake | Who returns deleted photos | Until |
| --- | --- | --- |
| Any server of the other site kept running, or was only paused | That site, for deletes after the detach. One such server suffices, because it confirms the attachment to those that restart | One of its servers reaches your leader, and a few seconds more |
| You detach a site that the other had already detached | Both, for the deletes that the other acknowledges alone | `site attach --wait` returns |
| You detach before the first `site attach --wait` has returned | The other site, once it runs again | The same |

A read that falls back to such a site returns them too.

`detach` refuses while the other site's leader answers. If it knows that this site has missed deletes, it needs `--accept-missed-deletes`.
It cannot know that if the site was stopped throughout, so **never detach a returning site while the survivor can come back**.

## The S3 index

bellstore does not replicate the [index](../docs/s3.md), which is bound to one cluster. Run the S3 gateways at one site, with the peer flags and `--durability both-sites`.
Keep a PostgreSQL standby at the other site. Photo IDs are the same at both, so no row changes in a failover:

1. Stop the gateways, detach, and promote the standby.
2. Run `bellstore-s3 confirm-restore --cluster-id SURVIVOR_ID` with the survivor's `--endpoints`, and then `bellstore-s3 check`.
3. Start the gateways against the survivor.

An asynchronous standby loses the last keys, and may keep keys whose photos are deleted. Without `both-sites`, the last keys may lack their photos. `check` prints the keys without photos.
To move the gateways back after the attach, repeat these steps without the detach.
