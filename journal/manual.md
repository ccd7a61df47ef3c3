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
