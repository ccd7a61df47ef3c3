# A manual for users, and the rollback of an upgrade

## Problem

The pages other than performance, scaling and known issues had 44,000 words. Most bug fixes had added one condition each, so a procedure was spread over four pages,
and a reader could not tell a promise from a constant. Stale sentences survived among them: three places still said that a delete takes 2 s beside a dead member,
and two gave `Get` a default timeout of a minute that the read planner had removed.

## Options for the detailed rules

| Option | Verdict |
| --- | --- |
| Delete them | Loses reasons and limits that no comment has |
| Move each into the comment of its constant | The best place, but it touches every package, and many rules span several |
| Keep them as dated pages in [rules/](rules/) | Chosen. Nothing is lost, and the pages say that the code has the current rules |

The manual keeps what a user acts on, and for each protocol the steps, the reason and a diagram. It now has about 23,500 words in those pages.
The promises, assumptions and undetectable cases are unchanged. Format pages keep every field, and gained the error keys 12 and 17, key 7 of an intent and the compact messages, which were unspecified.

## The rollback

No format version has changed since f728bdf, and the new CBOR keys are optional, so a rollback should work. One run of each case checked that, with 3 masters and 16 servers:

| Before the rollback | Result under f728bdf |
| --- | --- |
| Uploads, deletes, a delete of an absent ID, a seal, a compaction, a rebalance and `job-share`. Servers restarted first, one at a time | All 107 photos and 33 deletes were right. So were further writes, a scrub, a compaction, a listing and a second upgrade |
| A cluster that this release created, with a key, two directories per server and a backup. All nodes restarted together | All 100 photos and 20 deletes were right. After a second upgrade, the backup continued |
| `restore --all` | Every master took its log for damaged and moved it aside, because it refuses the operation kind. They recovered from the servers, and the photos read correctly |

The manual excludes a restore, and `confirm-servers`, whose kind f728bdf refuses too. It also excludes the disk commands, `--log-dir`, `master recover`, `salvage` and `retire`,
because f728bdf ignores their records. Those were read in the code, and not run.

## Following the procedures

A script ran the manual's commands on loopback: a deployment with a key, a replaced directory, the recovery of three wiped masters, a restore of 17 volumes after 7 of 16 servers were wiped, and a restore into a new cluster.
Each ended with every photo and delete intact. It found two gaps in the text: with only masters as endpoints, `status` prints `cannot reach the cluster`, and a new cluster reports a failing backup until its restore starts.
systemd, nginx and Kubernetes were not part of it.

## A first-time operator

A second run used only the manual, `deploy/` and the programs' messages. It had 3 masters, 16 servers (4 with two directories) and a gateway on loopback, with a key and volumes of 32 MiB.
The nodes ran from the shipped environment files, without systemd. After each procedure, every recorded ID was read through the gateway: 420 to 580 exact photos, and 80 to 150 deletes with 404. No answer was wrong.

| Procedure | First attempt | Gap, now closed |
| --- | --- | --- |
| Deploy | Worked | The endpoints named only masters, so `delete` failed without them. `gateway.env` lacked the cluster ID that the gateway's page asks for |
| Replace a disk: removed directories, later a tmpfs mount | Worked | A disk that is still `active` cannot be unmounted, and must be drained first. The page did not say when the work is done |
| Recover three wiped masters | Worked | With empty masters running, `status` blamed `--endpoints`, `--tls-ca` and `--timeout`. With masters as endpoints, `master recover` did not say that it needs servers |
| Start a backup, destroy the cluster, restore | Failed twice | The page did not say that a running cluster must be restarted with the URL. The restore links to the deployment, whose test upload made `restore --all` refuse, with a remedy for another case |
| Explain a slow read, with a random server paused | Worked | `failover` and the `calls` of one log line named the server. `status` still printed `HEALTHY`, because the pause was shorter than 3 s |

The recovery and the restore were repeated with the corrected pages and messages. Two harmless texts remain: `status` counts log headers, as in `0 live photos in 33 kB`,
and a server without a directory in service logs that none `has more than 0 free bytes`.
