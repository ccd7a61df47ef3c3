# Bugs

One page for each bug. The manual lists [the open ones](../../docs/known-issues.md), and [leads](../leads.md) has the suspicions that nobody has reproduced.

| Bug | Title |
| --- | --- |
| [K1](K1-paused-machine-returns-deleted.md) | a paused virtual machine with a gateway and a server returned deleted photos |
| [K2](K2-alternating-directories.md) | servers that alternated between their directories returned a deleted photo or a false 404 |
| [K3](K3-damaged-frame-taken-for-torn.md) | after a power loss, a damaged last upload looked like a torn write |
| [K4](K4-salvage-exports-deleted.md) | Salvage saved deleted photos |
| [K5](K5-list-omits-a-volume.md) | A listing omitted a volume |
| [K6](K6-drop-files-after-io-error.md) | acknowledge --drop-files erased files whose reads failed with EIO |
| [K7](K7-foreign-majority.md) | A new client uploads to another cluster that has most of its endpoints |
| [K8](K8-deleted-bytes-outlive-garbage-age.md) | deleted bytes outlived --max-garbage-age |
| [K9](K9-wrong-clocks-with-lost-state.md) | With wrong clocks and lost state, a Raft term repeats or a stopped boot supersedes a live one |
| [K10](K10-refused-read-beside-slow-disks.md) | beside 4 slow disks, a refused read failed with fast members untried |
| [K11](K11-reads-after-a-total-outage.md) | reads fail or are slow just after all nodes resume, restart or rejoin (open) |
| [K12](K12-five-members-without-a-lease.md) | with 4 members down and 5 without a lease, reads failed or were slow |
| [K13](K13-packet-loss.md) | with 20% packet loss on 4 servers, reads took up to 3.7 s |
| [K14](K14-nine-members.md) | Reads fail with 10 reachable shards, if only 9 are on members |
| [K15](K15-stalled-clients.md) | stalled HTTP clients fail other reads |
| [K16](K16-large-degraded-photos.md) | reads of large photos of a degraded volume failed other reads |
| [K17](K17-overload-outlasts-the-load.md) | an HTTP overload outlasted its load |
| [K18](K18-reads-wait-for-the-log-scan.md) | unsealed photos waited for the scan of their log |
| [K19](K19-popular-photo-on-saturated-owner.md) | a popular photo on a saturated owner missed the bound |
| [K20](K20-deposed-leader-denies-volume.md) | a deposed leader briefly denied a new volume |
| [K21](K21-client-without-cpu.md) | a busy client that loses much of its CPU fails thousands of reads |
| [K22](K22-uploads-fail-under-seal-all.md) | uploads failed when all writable volumes were new, beside a slow disk |
| [K23](K23-writes-beside-faulty-servers.md) | uploads and deletes failed beside a few faulty servers |
| [K24](K24-incomplete-after-wipes.md) | A volume stays incomplete with no photo lost |
| [K25](K25-list-after-drains.md) | Without a leader, a listing fails once 10 former servers are silent |
| [K26](K26-unknown-server-without-masters.md) | A wiped server on a new address is not ready while no master answers |
| [K27](K27-empty-volume-without-replicas.md) | an empty volume that lost its 3 replicas stayed unreadable |
| [K28](K28-superseded-by-a-stopped-copy.md) | A server ID stays unusable after its copy stops |
| [K29](K29-passed-log-check-never-repeated.md) | Logs stayed for good after the only holder of a tombstone was lost |
| [K30](K30-quota-and-one-way-link-raise-no-alert.md) | A quota that refused shards, and a one-way link to the leader, raised no alert |
| [K31](K31-damaged-open-database.md) | Damage to a running master's database can end the process |
| [K32](K32-paced-jobs-fall-behind.md) | Paced seals and scrubs could fall behind for good |
| [K33](K33-contradictions.md) | Pages of the manual contradicted each other |
| [K34](K34-photo-count-after-cancellations.md) | canceled uploads lowered the photo count |
| [K35](K35-relaxed-checks.md) | Checks excused faults of the product |
| [K36](K36-check-stop-counts-empty-log.md) | check-stop counted a log that was still catching up |
| [K37](K37-check-stop-counts-unreadable-shards.md) | check-stop counted truncated shards, and those on a hung disk |
| [K38](K38-bad-sector-loses-log.md) | one unreadable sector cost a whole log at the next start |
| [K39](K39-bad-sector-in-log-header.md) | a bad sector in a log's first block was never repaired |
| [K40](K40-scrub-ignores-identity.md) | the scrub ignored a corrupt `identity`, and the server did not start again |
| [K41](K41-healthy-without-holders.md) | status was HEALTHY for volumes that no server held |
| [K42](K42-list-foreign-cluster.md) | A listing bound a new client to the first cluster that answered |
| [K43](K43-second-leader-omits-volumes.md) | A leader without servers confirmed its old volumes |
| [K44](K44-nginx-damaged-cache.md) | nginx served a damaged cache file |
| [K45](K45-nginx-gzip.md) | nginx sent a gzip body to clients that accept none |
| [K46](K46-nginx-stale-headers.md) | nginx kept the old headers of a cached photo |
| [K47](K47-nginx-full-disk.md) | A full disk made nginx cut reads off and log photo IDs |
| [K48](K48-nginx-restart.md) | nginx did not start after SIGKILL |
| [K49](K49-trailer-with-origin.md) | A wrong digest in the trailer was accepted from a named origin |
| [K50](K50-truncated-form.md) | A form with an unreadable second file got 201 |
| [K51](K51-empty-cell-shifts-columns.md) | An empty cell shifted the columns |
| [K52](K52-concurrent-reconciliation.md) | A concurrent script turned photos in use into orphans |
| [K53](K53-nul-in-export.md) | A NUL byte in the export turned photos in use into orphans |
| [K54](K54-backup-behind-link.md) | A backup behind a symbolic link kept deleted photos |
| [K55](K55-backup-ignores-failed-step.md) | The backup ignored a failed step |
| [K56](K56-backup-of-another-cluster.md) | A backup of the replacement cluster emptied the backup |
| [K57](K57-backup-resumes-old-listing.md) | The backup after a failed one used the old listing |
| [K58](K58-restore-of-damaged-file.md) | A restore mapped old IDs to damaged bytes |
| [K59](K59-restore-started-twice.md) | A restore that was started twice lost mappings |
| [K60](K60-interrupt-stores-duplicates.md) | Ctrl-C during a restore stored duplicates |
| [K61](K61-equal-files-share-id.md) | Two files with equal bytes got one ID |
| [K62](K62-truncated-input-line.md) | A truncated input line bound a key to another photo |
| [K63](K63-backslashes-in-quoted-keys.md) | Backslashes in quoted keys were read as escapes |
| [K64](K64-redirect-changes-query.md) | A redirect that changed only the query stored a placeholder |
| [K65](K65-manifest-line-removed.md) | A mistyped input path lost a manifest line |
| [K66](K66-repeated-key.md) | A repeated key got two IDs |
| [K67](K67-failing-source-stops-import.md) | Failing URLs stopped every repeat of an import |
| [K68](K68-long-input-line.md) | A line over 64 KiB stopped every repeat |
| [K69](K69-hung-jobs-block-repair.md) | A disk that hung under three jobs stopped all later jobs of its server |
| [K70](K70-write-errors-block-seals.md) | One member with write errors blocked its volumes' seals and compactions |
| [K71](K71-start-with-hung-directory.md) | a server that started with one hung directory never joined |
| [K72](K72-scrub-delays-seal.md) | A running scrub or move postponed seals and repairs |
| [K73](K73-undroppable-file-stops-maintenance.md) | One file that could not be dropped stopped its volume's maintenance |
| [K74](K74-large-photos-expire-seal.md) | A volume with large photos kept failing to seal on a slow disk |
| [K75](K75-leader-with-hung-disk.md) | A leader whose disk hangs keeps leading |
| [K76](K76-leader-without-servers.md) | A leader that no server reaches keeps leading |
| [K77](K77-unjoined-server-blocks-leader.md) | One server that cannot join blocks every later leader |
| [K78](K78-master-with-full-disk.md) | A master on a full disk counts as healthy, and panics at the next election |
| [K79](K79-replaced-master-rejoins.md) | A replaced master that starts once more is a fourth voter for good |
| [K80](K80-second-raft-group.md) | Two replaced masters that return form a second Raft group |
| [K81](K81-backups-with-old-addresses.md) | Masters on backups from before two address changes elect no leader |
| [K82](K82-full-server-blocks-recovery.md) | One server without free inodes blocks the masters' recovery |
| [K83](K83-partition-starts-repairs.md) | A partition between the leader and most servers starts repairs |
| [K84](K84-drain-after-retirement.md) | no former member of a retired volume could be drained |
| [K85](K85-drain-with-retained-files.md) | a drain never ended on a server with a retained generation |
| [K86](K86-drain-selects-replacement.md) | drain of a dead server's address emptied its replacement |
| [K87](K87-rolling-restart-incomplete.md) | A rolling restart beside a dead server left volumes incomplete |
| [K88](K88-unknown-version-overwritten.md) | a `peers` file of an unknown version was overwritten |
| [K89](K89-bulk-delete-fails-reads.md) | a bulk delete over many volumes failed other reads |
| [K90](K90-lost-pooled-connections.md) | reads failed or took 5.7 s after a firewall dropped the pooled connections |
| [K91](K91-chunked-upload-memory.md) | An idle server refused a few chunked uploads |
| [K92](K92-lowered-photo-limit.md) | A lower `--max-photo-size` made stored photos unreadable |
| [K93](K93-uploads-wait-for-a-full-member.md) | one server without free inodes made uploads fail |
| [K94](K94-slow-failure-in-an-outage.md) | while no node answered, a read took up to 7 s to fail |
| [K95](K95-list-refused-token.md) | A listing reported a refused token as unavailable |
| [K96](K96-http-limits.md) | Two HTTP limits differed from the manual |
| [K97](K97-one-401-ends-an-operation.md) | one server's 401 ended a read |
| [K98](K98-one-timeout-starts-shedding.md) | one caller's short timeout made a client refuse other reads |
| [K99](K99-expected-not-read-back.md) | `expected` could not be read back with an unusual mount point or many volumes |
| [K100](K100-uploads-after-forced-retirement.md) | uploads that followed a forced retirement were erased, and then unreadable |
| [K101](K101-upgrade-replaces-own-ca.md) | An upgrade step overwrote the operator's CA |
| [K102](K102-salvage-refuses-member-without-shard.md) | Salvage never counted a restarted member without a shard |
| [K103](K103-salvage-leaves-temporary-files.md) | The temporary files of a killed salvage were uploaded |
| [K104](K104-rotation-stops-commands.md) | A key rotation ended a running command |
| [K105](K105-gateway-as-endpoint.md) | A gateway among the endpoints failed the operator's commands |
| [K106](K106-http-delete-deviations.md) | Four kinds of HTTP delete got a wrong answer |
| [K107](K107-delete-without-quorum-is-late.md) | a delete without a quorum failed after 10 s, and not 5 s |
| [K108](K108-connection-limit-evicts-nodes.md) | The connection limit evicted the nodes' own connections |
| [K109](K109-coordinator-with-failed-disk.md) | two coordinators with failed disks failed every delete of a volume |
| [K110](K110-read-token-in-a-server-partition.md) | A client without the `shards` scope cannot read while the servers cannot reach each other |
| [K111](K111-uploads-resent-to-full-volumes.md) | without masters, an upload was sent to full volumes hundreds of times |
| [K112](K112-full-volumes-starve-a-writable-one.md) | without masters, uploads failed as full beside an empty volume |
| [K113](K113-sparse-compaction-expires.md) | Small photos between deleted large ones never compacted on a slow link |
| [K114](K114-tombstones-exhaust-the-reserve.md) | tombstones used up a full server's reserve, so it could drop no file |
| [K115](K115-merge-trusts-the-target.md) | the merge of two logs could erase the only intact copy of a photo |
| [K116](K116-outdated-peers-file.md) | a returning directory undid confirmed boots |
| [K117](K117-original-replaces-a-paused-copy.md) | Superseded servers replaced their paused copies, and denied the copies' photos |
| [K118](K118-old-manifest-uploads-again.md) | A manifest of 9004693 uploaded every file again |
| [K119](K119-restore-uploads-snapshots.md) | The restore uploaded snapshot directories, and revived deleted photos |
| [K120](K120-repeated-key-after-a-failure.md) | After a temporary failure, a repeated key got its second line's photo |
| [K121](K121-quoted-key-is-trimmed.md) | The quoted key "cover " was taken for cover |
| [K122](K122-repeated-salvage-trusts-a-backup.md) | A repeated salvage counted members on backups, and saved a deleted photo |
| [K123](K123-relocated-manifest-uploads-again.md) | A manifest uploaded every file again after its directory was copied or renamed |
| [K124](K124-old-manifest-quoted-keys.md) | An import manifest of 9004693 no longer matched some quoted keys |
| [K130](K130-empty-masters-evict-the-live-ones.md) | Replaced masters that return empty evict the live masters |
| [K131](K131-minority-evicts-the-live-masters.md) | Replaced masters in a partition with one server evict the live masters |
| [K132](K132-one-backup-on-old-addresses.md) | One backup and two empty masters on earlier addresses elect no leader |
| [K140](K140-check-stop-ignores-last-log.md) | check-stop allowed the stop of the only log with photos that the index lacked |
| [K141](K141-append-hides-truncation.md) | an append hid the truncation of a log |
| [K142](K142-repeated-compact-succeeds.md) | a repeated compact succeeded while a server kept the deleted bytes |
| [K143](K143-partly-cut-coordinator.md) | every delete failed at a coordinator with a few broken links |
| [K144](K144-full-disk-after-upgrade.md) | a disk that was full at the upgrade refused tombstones |
| [K145](K145-restart-during-compaction.md) | a member that restarted during a compaction lost its slot |
| [K146](K146-compaction-in-three-racks.md) | in three racks, a member that refused shards blocked compactions despite a spare server |
| [K147](K147-deletes-queue-behind-lost-quorums.md) | deletes waited behind those of volumes without a quorum |
| [K150](K150-packet-loss-without-spare-members.md) | Packet loss delays reads while 4 members are down (open) |
| [K151](K151-foreign-server-blocks-recovery.md) | One server of another cluster blocks the recovery of empty masters |
| [K152](K152-manifest-selects-mirror.md) | A mirror beside the manifest made put store every file again |
| [K153](K153-one-file-relocates-base.md) | One equal file relocated the base directory |
| [K154](K154-rename-permutes-ids.md) | A renamed directory permuted the IDs of equal files |
| [K155](K155-manifest-samples-first-lines.md) | A manifest of 9004693 failed once its first 256 files were gone |
| [K156](K156-legacy-key-line-stays.md) | A key got the photo of another key with the same old spelling |
| [K157](K157-long-round-trips.md) | At long round trips, 4 faulty members make reads miss 2 s |
| [K158](K158-check-stop-without-inventory.md) | `check-stop` printed SAFE for the last log before its server had reported |
| [K159](K159-compact-with-a-stopped-holder.md) | `compact --wait` succeeded while a stopped member held the deleted bytes |
| [K170](K170-refused-master-evicts-its-replacement.md) | A refused master evicts its replacement after a power loss |
| [K171](K171-distance-shrinks-stripes.md) | Large degraded reads failed at 40 ms between servers |
| [K172](K172-check-stop-syncs-every-volume.md) | `check-stop` printed UNSAFE for a healthy cluster with many volumes, and delayed reads |
| [K173](K173-check-stop-skips-fenced-volumes.md) | `check-stop` allowed the stop of a server with photos that no salvage had read |
| [K174](K174-unencoded-log-does-not-count.md) | `check-stop` and the failure tolerance ignored a log that awaited its encode |
| [K175](K175-restart-forgets-damage.md) | a restart made a damaged log count as a copy again |
| [K176](K176-damaged-start-loses-log.md) | two adjacent bad blocks cost a whole log |
| [K177](K177-unacknowledged-needle-makes-index-incomplete.md) | a corrupt upload that was never acknowledged made a complete index incomplete |
| [K178](K178-drop-files-after-a-failed-directory.md) | acknowledge --drop-files erased shards that a failed disk could have completed |
| [K179](K179-refused-drop-files-acknowledges.md) | A refused `acknowledge --drop-files` still acknowledged the loss |
| [K180](K180-drop-files-beside-unreachable-server.md) | `acknowledge --drop-files` erased shards that an unreachable server could have completed |
| [K181](K181-retire-beside-failed-directory.md) | `salvage` and `retire` took the shards of a failed directory for lost |
| [K182](K182-check-stop-before-second-salvage.md) | `check-stop` allowed the loss of files that a second salvage needed |
| [K183](K183-retire-after-log-io-error.md) | `retire` erased the last log after a read of it had failed |
| [K184](K184-repeated-salvage-releases-files.md) | A salvage of a retired volume released its files before the photos were stored |
| [K185](K185-repeated-salvage-reports-saved-photos.md) | A repeated salvage printed `lost` for photos that an earlier run had saved |
| [K186](K186-status-omits-returned-photos.md) | `status` omitted a retired volume whose lost photos had returned |
| [K187](K187-salvage-trusts-old-records.md) | A repeated salvage trusted the records of 9004693 |
| [K188](K188-salvage-script-fences-healthy-volumes.md) | The manual's salvage retired healthy volumes |
| [K189](K189-three-dead-replicas.md) | A volume whose 3 replicas were lost had no remedy |
| [K190](K190-backup-of-masters-before-retirement.md) | Masters on a backup from before a retirement kept that volume unreadable |
| [K191](K191-resumed-drain-is-postponed.md) | Any change of a server postponed a resumed drain |
| [K192](K192-uploads-before-the-freeze-on-drained-servers.md) | Drained servers that return can take uploads until a leader freezes their volume |
| [K205](K205-unreadable-volume-stops-bulk-commands.md) | One unreadable volume stopped get and delete |
| [K206](K206-repeated-path-is-stored-twice.md) | A file that two arguments named was stored twice |
| [K207](K207-verify-names-skips-silently.md) | put --verify-names skipped photos without a notice |
| [K208](K208-compact-misses-a-recent-delete.md) | compact --wait succeeded without erasing a recent delete |
| [K209](K209-absolute-lines-stay-with-the-original.md) | Files with absolute lines were stored again in a copy of their directory |
| [K210](K210-equal-file-takes-renamed-id.md) | A link or a copy took the ID of a renamed file of the same run |
| [K211](K211-equal-file-with-the-old-name.md) | An equal file with the old name of a renamed file takes its ID |
| [K212](K212-stale-sources-slow-put.md) | The sources of a removed manifest made put quadratic |
| [K213](K213-copied-manifest-without-state.md) | A copied manifest without a state file stored files again |
| [K214](K214-unreadable-volume-stops-the-backup.md) | One unreadable volume stopped the backup |
| [K215](K215-deduplicated-file-changes-id.md) | An unmoved file lost its ID after a deduplication with hard links |
| [K216](K216-copied-manifest-with-only-absolute-lines.md) | A copied manifest with only absolute lines stored every file again |
| [K217](K217-checksum-collision-ties.md) | Different renamed files with one checksum tied |
| [K218](K218-short-timeout-skips-too-few-volumes.md) | With a short timeout, get and put waited for each ID in a full outage |
| [K220](K220-syncs-resend-long-journals.md) | a sync resent a long journal from its start |
| [K221](K221-drop-of-a-large-volume.md) | the drop after the compaction of a large volume failed reads, and never ended |
| [K222](K222-dead-members-and-failing-disks.md) | a delete took 25 s to fail if dead members and failing disks together prevented its quorum |
| [K223](K223-repeated-delete-inherits-a-timeout.md) | a repeated delete failed with the batch that it had joined |
| [K224](K224-slow-link-blames-the-volume.md) | a coordinator on a slow or lossy link failed a delete that others could serve |
| [K225](K225-list-waits-for-former-members.md) | a listing waited for each silent former member |
| [K235](K235-drain-of-the-last-log.md) | A drain succeeded for a stopped server with a volume's last log |
| [K236](K236-alert-misses-gateway-reads.md) | No alert fired for reads that failed in a gateway |
| [K237](K237-alert-misses-lost-photos.md) | The alert on missing photos ignored degraded volumes |
| [K240](K240-restart-forgets-supersession.md) | A restart made a superseded server current on its old disks |
| [K241](K241-member-never-catches-up.md) | A member that could not catch up was never replaced |
| [K242](K242-cut-replica-blocks-log-check.md) | A replica that was cut from the other two blocked the end of a seal |
| [K243](K243-hung-append.md) | An append that hung in one log never failed its directory |
| [K244](K244-hung-host-blocks-start.md) | A hung state directory of the host blocked a start |
| [K245](K245-expiry-ignores-intermediates.md) | The expiry metric ignored intermediate certificates |
| [K246](K246-key-warning-bypasses-logger.md) | The warning about a failed key reload bypassed the node's logger |
| [K247](K247-own-drop-reported-as-damage.md) | A server reported its own drop of a log as damage |
| [K248](K248-empty-servers-hide-volumes.md) | Empty servers on old addresses made restored masters omit a volume |
| [K249](K249-drop-needs-an-inode.md) | A disk without free inodes could not drop a journal |
| [K250](K250-unrelated-volume-keeps-a-server-superseded.md) | Any incomplete volume kept a superseded server out |
| [K251](K251-empty-volume-keeps-a-server-superseded.md) | An empty volume kept a superseded server out |
| [K252](K252-drain-forgets-a-replica-that-was-live.md) | A drain succeeded for a stopped replica that had run without its log |
| [K255](K255-encoder-applies-an-unreplicated-tombstone.md) | An encoder applied a tombstone that no other member had |
| [K256](K256-aliased-subdirectories.md) | A server erased files that it saw under two paths |
| [K257](K257-duplicate-shard-file.md) | A shard file that was copied to a second directory kept deleted photos |
| [K258](K258-journal-stays-marked-as-damaged.md) | A journal stayed marked as damaged after one failed write |
| [K265](K265-coordinator-with-five-broken-links.md) | a delete failed at a coordinator with 5 to 9 broken links |
| [K266](K266-delete-stops-at-a-silent-coordinator.md) | a delete gave up when a later coordinator became silent |
| [K267](K267-stall-of-one-disk-fails-other-deletes.md) | deletes in volumes with a quorum failed beside volumes without one |
| [K268](K268-slow-failure-with-most-disks-hung.md) | a delete took 25 s to fail if 10 or more members had failing disks |
| [K269](K269-deletes-wait-behind-hung-disks.md) | Deletes with a quorum timed out behind volumes on hung disks |
| [K275](K275-unreadable-unacknowledged-needle.md) | A bad sector in a needle that was never acknowledged kept a log for ever |
| [K276](K276-drained-servers-take-uploads.md) | A canceled retirement sent uploads to drained servers |
| [K277](K277-lost-without-earlier-survivor.md) | A repeated salvage printed `lost` for saved photos if their server was gone |
| [K278](K278-delete-beside-late-replica.md) | Deletes of omitted photos failed while the logs were kept for a late replica |
| [K279](K279-restart-renews-late-replica-wait.md) | Each restart of the masters renewed the wait for a late replica |
| [K290](K290-replaced-master-returns-at-once.md) | A replaced master that returns at once displaces its replacement |
| [K291](K291-lost-master-blocks-new-set.md) | One lost master keeps recovered masters from issuing their set |
| [K292](K292-foreign-server-blocks-new-cluster.md) | One server of another cluster blocks the masters of a new one |
| [K293](K293-stored-times-of-a-fast-clock.md) | Times that a fast clock has stored postpone repairs, compactions and scrubs |
| [K294](K294-foreign-server-merges-clusters.md) | One foreign server merges a new cluster into a running one |
| [K295](K295-foreign-masters-evict-the-own.md) | The masters of a new cluster evict those of a running one |
| [K296](K296-new-cluster-on-a-reused-master-address.md) | A new cluster whose master reuses an address merges into a running one |
| [K300](K300-client-backlog-sustains-itself.md) | the backlog of a client that lacks CPU time sustains itself |
| [K310](K310-lost-log-releases-salvaged-files.md) | Masters that lost their log released the files of a repeated salvage |
| [K311](K311-discard-after-a-canceled-retirement.md) | A discard stored its records on a volume that was back in service |
| [K312](K312-drain-of-a-needed-journal.md) | A drain succeeded for a server whose journal the next salvage needed |
| [K313](K313-last-log-without-reported-shards.md) | A server with a volume's last log left `status` while no shard was reported |
| [K314](K314-acknowledge-ignores-uncommitted-shards.md) | `acknowledge` gave up photos that the shards of an uncommitted encode held |
| [K315](K315-salvage-of-a-stale-placement.md) | Masters on a backup fenced a volume from a stale placement |
| [K316](K316-outdated-drain-marks.md) | Drain marks in a backup let the masters confirm a list that lacked a volume |
| [K317](K317-retire-beside-a-read-only-server.md) | `retire` erased shards beside a server that exited on its read-only disk |
| [K318](K318-drain-of-a-retained-shard.md) | A drain succeeded for a stopped server with the only source of omitted photos |
| [K325](K325-restart-forgets-io-error.md) | a restart made a shard with a bad sector count again |
| [K326](K326-crash-during-repair-forgets-damage.md) | a crash during the repair of a needle forgot its damage |
| [K327](K327-supersession-on-a-failed-disk.md) | a hung or read-only disk lost the mark of a supersession |
| [K328](K328-takeover-at-tolerance-zero.md) | a superseded server replaced the copy that had the last intact needle |
| [K329](K329-views-with-own-inodes.md) | a server erased a log that it saw through FUSE or a bind mount of the file |
| [K330](K330-truncation-during-an-append.md) | a log that was truncated during an append still counted |
| [K331](K331-damaged-last-journal-append.md) | after a power loss, a damaged last tombstone looked like an interrupted append |
| [K332](K332-stalled-directory-is-not-inspected.md) | slow writes froze the reported free space of a directory |
| [K333](K333-new-state-file-keeps-the-inode.md) | the first write of a state file kept the inode of the reserve |
| [K334](K334-slow-salt-search.md) | a photo full of its volume ID slowed a start after header damage |
| [K335](K335-eviction-waits-for-sendfile.md) | a hung `sendfile` stopped the accept loop |
| [K336](K336-tombstone-lost-by-an-earlier-encoder.md) | a tombstone that an encoder of 9004693 lost can still restore its photo |
| [K337](K337-hung-state-directory-fails-data-disks.md) | a hung state directory of the host took healthy data directories out of service |
| [K338](K338-slow-host-fails-data-disks.md) | A slow state directory or an unrelated dead mount failed a server's start |
| [K340](K340-list-stops-at-unreadable-volumes.md) | A listing stopped at 64 unreadable volumes in a row |
| [K341](K341-move-waits-for-another-servers-drop.md) | A finished move failed because an earlier member kept a file |
| [K350](K350-blocked-log-blocks-the-node.md) | A blocked standard error blocked the node |
| [K351](K351-background-jobs-starve.md) | Volumes with high IDs were never scrubbed beside a busy disk |
| [K355](K355-copied-manifest-stored-again.md) | A directory that was copied with its manifest was stored again in silence |
| [K356](K356-rejected-first-line-of-a-key.md) | A key whose first line was rejected got the photo of its second line |
| [K357](K357-damaged-photos-starve-intact-ones.md) | Damaged photos kept get from downloading the intact photos of their volume |
| [K358](K358-salvage-script-after-a-delete.md) | One delete of a salvaged photo made each later run of the salvage script fail |
| [K359](K359-moved-policy-takes-an-existing-file.md) | `--equal-files=moved` gave a new file the ID of a file that still exists |
| [K360](K360-duplicate-fails-with-an-old-manifest.md) | With a manifest of 9004693, `put` failed a plain duplicate |
| [K361](K361-first-line-with-its-key-in-another-cell.md) | A resumed key kept the photo of another URL |
| [K362](K362-backup-waits-for-lost-photos.md) | After a loss, a backup checked every lost photo before it saved a new one |
| [K365](K365-check-stop-counts-grants-of-stopped-servers.md) | `check-stop` printed SAFE although the remaining members could form no lease |
| [K366](K366-acknowledgement-lost-in-a-rolling-upgrade.md) | after a rolling upgrade, an acknowledged volume could not be listed without a master |
| [K367](K367-unmounted-subdirectory.md) | an unmounted `shards/` counted as wiped |
| [K368](K368-expiry-of-the-issuer.md) | the expiry metric ignored `--tls-ca` |
| [K369](K369-drain-fails-during-a-restart.md) | a drain failed at once while its only target restarted |
| [K373](K373-drop-files-erases-decodable-shards.md) | `acknowledge --drop-files` erased 11 intact shards that decoded every photo |
| [K374](K374-salvage-records-during-an-upgrade.md) | Servers of an earlier release widened salvage records |
| [K375](K375-masters-forget-an-acknowledgement.md) | Masters that lost their log forgot `acknowledge` |
| [K380](K380-delete-waits-for-a-hung-index.md) | a delete took 5 s if its coordinator's disk hung for reads too |
| [K381](K381-coordinator-link-carries-only-polls.md) | a coordinator whose link carries only its polls adds 5 s to a delete |
| [K385](K385-drain-of-an-absent-salvage-source.md) | A drain succeeded for a stopped or unreachable server whose files the next salvage needed |
| [K386](K386-blocked-drain-fails-other-operations.md) | A drain that waited for a target failed `compact` and `scrub` |
| [K387](K387-writes-under-an-unmounted-subdirectory.md) | a server wrote under the mount point of an unmounted subdirectory |
| [K388](K388-safe-stop-with-cut-racks.md) | requests fail after a SAFE stop while two pairs of racks are cut apart |
| [K389](K389-rebalance-fails-during-an-outage.md) | A rebalance failed at once while its targets were unreachable |
| [K390](K390-empty-servers-end-a-recovery.md) | Empty servers form a new cluster during a recovery of the masters |
| [K391](K391-masters-restart-in-a-loop.md) | Beside 14 empty servers, recovering masters restart in a loop |
| [K392](K392-provisional-id-fails-reads.md) | One empty server makes new clients fail reads during a recovery of the masters |
| [K393](K393-restart-waits-for-long-polls.md) | A restarting master refuses connections for up to 5 s |
| [K395](K395-failed-probe-outlasts-the-outage.md) | After a short outage, damaged photos caused the skip of intact ones again |
| [K396](K396-salvage-skips-an-unpublished-photo.md) | The salvage script retired a volume although a saved photo had no new ID |
| [K398](K398-copy-takes-the-id-of-an-unreadable-file.md) | A copy at the old path took the ID of a renamed file that was unreadable |
| [K399](K399-deleted-photo-returns-from-a-copy.md) | `put` uploaded a deleted photo again from a copied directory |
| [K400](K400-import-requests-another-path.md) | An import requested another path than the listed one |
| [K401](K401-scripts-read-json-as-columns.md) | With `BELLSTORE_JSON` set, the documented scripts read JSON as columns |
| [K405](K405-hedges-keep-a-full-link-full.md) | after one burst, hedges kept a gateway's link full |
| [K406](K406-downloads-fail-over-a-slow-link.md) | hedges made downloads over a slow link time out |
| [K410](K410-repeatedly-paused-coordinator.md) | a coordinator that is paused repeatedly delays a delete by seconds |
| [K415](K415-returned-server-is-forgotten.md) | `check-stop` and `status` forgot a returned server with unsalvaged photos once it stopped |
| [K416](K416-drain-of-an-uncommitted-shard.md) | A drain succeeded for a stopped holder of an uncommitted shard that `acknowledge` needed |
| [K417](K417-repeated-delete-skips-the-second-sync.md) | A delete that was repeated after a restart was confirmed without the second sync |
| [K418](K418-omitted-photo-is-never-encoded.md) | A photo that a seal omitted after a temporary read error was never encoded |
| [K419](K419-restart-during-a-salvage.md) | `retire` erased a file whose read error had cost the salvage a photo |
| [K420](K420-list-fails-under-healthy.md) | After a power loss during a volume's first upload, `list` failed for good while `status` was HEALTHY |
| [K421](K421-unregistered-server-has-no-repair-delay.md) | After a recovery of the masters, the next leader skipped the repair delay of absent servers |
| [K422](K422-node-dies-with-its-log-reader.md) | A node died when the reader of its log exited |
| [K423](K423-backup-during-a-salvage.md) | Masters on a backup from between a salvage and its retirement kept that volume unreadable |
| [K424](K424-marker-with-a-log-extension.md) | Any `*.log` file in an unmounted subdirectory counted as a copy of its disk |
| [K425](K425-scrubs-renew-the-operation-timeout.md) | Frequent scrubs kept a stalled operation from failing |
| [K430](K430-import-damages-its-list.md) | An import took its URL list for its own table |
| [K431](K431-renewed-signatures-stall-an-import.md) | An import with renewed signatures of an unlisted kind made no progress |
| [K432](K432-salvage-counts-a-failed-run-as-published.md) | The salvage script misjudged which mappings were published |
| [K433](K433-failed-run-replaces-a-source.md) | A deleted photo was uploaded again after a run that saw only its copy |
| [K434](K434-import-sends-raw-brackets.md) | An import of `IMG [1].jpg` failed on a strict source |
| [K435](K435-copied-and-renamed-file.md) | A file that is copied with its manifest and renamed gets a second ID |
| [K440](K440-refused-read-beside-busy-members.md) | beside 4 slow disks and on busy links, reads fail that succeed with the same servers dead |
| [K441](K441-slow-disks-fill-routed-read-slots.md) | beside 4 slow disks, HTTP reads queue for the slots of a busy server, and some exceed 2 s |
| [K442](K442-originals-displace-their-copies.md) | originals displaced their running copies, whose photos then got 404 |
| [K443](K443-drain-after-a-lost-log.md) | A drain succeeded for a server with unsalvaged photos, after the masters lost their log |
| [K444](K444-rack-outage-leaves-volumes-on-three-racks.md) | HEALTHY while new photos depended on one rack |
| [K445](K445-full-disks-block-moves-between-racks.md) | `rebalance` succeeded with 0 moves while volumes depended on one rack |
| [K446](K446-tolerance-ignores-cut-links.md) | "survives 2 more server failures" beside cut links |
| [K447](K447-mtu-black-hole.md) | `check-stop` said SAFE beside an MTU black hole |
| [K449](K449-import-keeps-an-overwritten-source.md) | A repeated import kept the old content of an overwritten source |
| [K450](K450-status-omits-failed-disk.md) | `status` printed HEALTHY, and did not name a failed directory |
| [K451](K451-unknown-size-shown-as-zero.md) | a volume without live holders showed as 0 B, beside advice to accept its loss |
| [K453](K453-provisional-id-with-an-empty-endpoint.md) | A new client with an empty server among its endpoints cannot read during a recovery |
| [K454](K454-gateway-ready-without-its-cluster.md) | A gateway stays ready and silent while every read fails |
| [K455, K456](K455-memory-limit-of-a-cgroup.md) | A server in a container is killed, or does not start |
| [K457](K457-raft-append-walks-the-database.md) | Each Raft append walks the whole database |
| [K458](K458-shared-file-system-weight.md) | directories on one file system counted its capacity several times |
| [K459](K459-wrong-content-types.md) | SVG, CR3, AVIF and RAW files got wrong content types |
| [K460](K460-id-file-with-another-separator.md) | The error for an ID file with commas did not name them |
| [K461 to K465](K461-to-K465-dashboard.md) | the dashboard misled during faults |
| [K470](K470-change-of-masters-looks-like-a-recovery.md) | After an upgrade, a change of masters could look like a recovery |
| [K471](K471-masters-exit-on-outdated-dns.md) | Masters exited, or answered for each other, under an outdated DNS record |
| [K472](K472-resumed-master-confirms-a-listing.md) | A paused master confirmed a listing after a recovery had replaced it |
| [K490](K490-records-of-a-superseded-fence.md) | the records of a superseded fence released unsalvaged shards |
| [K491](K491-fast-clock-ends-the-wait-for-a-replica.md) | a fast clock ended the wait for a late replica |
| [K500](K500-rollback-across-a-start.md) | replicas that were rolled back across a start answered 404 |
| [K501](K501-lazy-unmount-over-an-old-copy.md) | after a lazy unmount, a server wrote to an old copy under the mount point |
| [K502](K502-subdirectory-of-another-server.md) | two servers could share a subdirectory through FUSE or NFS |
| [K503](K503-unreported-start-failures.md) | a start that hung, or failed on a new address, did not block a retirement |
| [K520](K520-new-leader-forgets-cut-links.md) | a new leader reported HEALTHY beside cut links |
| [K521](K521-put-uploads-a-temporary-file.md) | `put` uploaded the temporary file of a killed run |
| [K522](K522-base-of-a-copied-manifest.md) | the migration of a copied manifest uploaded every file again |
| [K523](K523-restarts-postpone-the-rack-tolerance.md) | a server that kept restarting postponed the rack tolerance for good |
| [K550](K550-copy-confirms-for-its-original.md) | a copy of a replica confirmed the revocation of its original's permit |
| [K551](K551-directory-without-a-record.md) | a disk that missed the first start after f728bdf could start alone |
| [K552](K552-repeated-crashes-look-like-a-rollback.md) | two crashes during a start looked like a rollback |
| [K560](K560-restore-prints-a-later-time.md) | a restore printed a later covered time than it had restored |
| [K561 and K564](K561-servers-write-to-a-copy.md) | servers used a copy of the backup |
| [K562](K562-age-of-a-foreign-backup.md) | a cluster showed the age of another cluster's backup |
| [K563](K563-one-bit-loses-the-backup.md) | one flipped bit made a whole backup unrestorable |
| [K565](K565-gateway-takes-missing-index-for-new.md) | a gateway took a missing index for a new one |
| [K566](K566-deletions-queued-for-lost-volumes.md) | the gateway's deletions in lost volumes stayed in the queue |
| [K570](K570-oracle-ignores-parity.md) | The simulation reported an erased last copy of a photo that parity still held |
| [K580](K580-shard-erased-in-one-run.md) | a returned server lost its shard in one run of about 270 |
| [K581](K581-cancellation-of-a-drain-reports-success.md) | `drain --cancel` reported success for a server that stayed drained |
| [K582](K582-two-intermittent-tests.md) | two tests failed intermittently on correct behavior |
| [K583](K583-upgrade-before-the-first-master-set.md) | Masters that are upgraded before their first master set never lead |
| [K584](K584-check-stop-asks-only-cut-witnesses.md) | `check-stop` is UNSAFE because only cut witnesses probed a server |
| [K590](K590-one-rollback-makes-an-index-incomplete.md) | one rolled-back replica made an index incomplete |
| [K591](K591-rolled-back-journals-return-a-delete.md) | journals that were rolled back across a start returned a deleted photo |
| [K600](K600-rollbacks-block-new-volumes.md) | rollbacks that had long healed kept new volumes from taking uploads |
| [K610](K610-cursor-of-a-restored-machine.md) | a restored virtual machine hid later tombstones from its peers |
| [K620](K620-datagrams-hide-a-tcp-filter.md) | datagrams hid that a server's TCP port was filtered |
| [K670](K670-outdated-job-delays-a-salvage.md) | a job from before the loss delayed a salvage |
| [K671](K671-servers-do-not-redirect-the-backup.md) | a server did not redirect the backup's commands |
| [K700](K700-rollback-of-one-directory.md) | a rollback of only the log device was not detected |
| [K701 to K704](K701-stuck-disk-changes.md) | disk changes that did not finish, and loads that waited for another disk |
| [K705](K705-rollback-of-all-holders.md) | a delete was lost if all its journals were rolled back, although each server detected that |
| [K710](K710-fenced-volumes-are-unreadable.md) | no command read the photos of a fenced volume |
| [K712](K712-reconcile-misses-ids-beside-escapes.md) | reconcile took a photo in use for an orphan |
| [K713](K713-salvage-succeeds-without-its-photos.md) | a salvage succeeded although it had omitted photos |
| [K720](K720-catch-up-hides-a-missed-boot.md) | a catch-up hid a rollback that a peer had reported |
| [K721](K721-successive-duplicates.md) | two duplicates in succession returned a deleted photo |
| [K730](K730-hung-disk-paused-the-server.md) | a hung disk paused the whole server |
| [K731](K731-canceled-replies-filled-a-slow-link.md) | canceled replies filled a client's slow link |
| [K740](K740-empty-cluster-refuses-uploads.md) | an empty cluster refused uploads as full after `seal --all` |
| [K741](K741-salvage-after-a-failed-rebuild.md) | a salvage failed after a rebuild had failed on a corrupt shard |
| [K780](K780-https-overload.md) | an overload over HTTPS outlasts its load (open) |
| [K840](K840-new-volume-is-unreadable.md) | `status` showed a new volume as unreadable or degraded after its first upload |
| [K841](K841-rollback-discards-the-log.md) | after a `restore`, masters of f728bdf discarded their logs as damaged |
| [K842](K842-lookup-loses-its-reason.md) | a failed lookup lost the reason `incomplete_index` |
| [K850](K850-congestion-collapse.md) | a bad day at about the capacity failed most reads for good |
| [K860](K860-listing-at-an-attached-site.md) | a listing failed at every attached site |
| [K861](K861-status-of-a-site-that-serves-nothing.md) | the status claimed too much about two sites |
| [K862](K862-reimport-waits-ten-minutes.md) | an incomplete volume waited 10 minutes for its import |
| [K880](K880-relocated-copy-fails-before-the-drop.md) | a retained shard was erased after its relocated copy had failed |
| [K881](K881-false-alarm-of-lost-deletes.md) | `status` reported lost deletes for a single rolled-back server |
| [K882](K882-restart-stalls-the-drain-of-a-retained-shard.md) | a restart stalled the `disk drain` of a retained shard |
| [K890](K890-https-burst-is-refused.md) | a burst of HTTPS reads on an idle node got 503s |
| [K891](K891-slow-search-delays-a-failure.md) | a read at the end of an outage took up to 4.7 s to fail |
| [K892](K892-listing-judges-by-an-old-answer.md) | a listing failed with a leader's outdated answer |
| [K920](K920-slow-replicas-delay-other-volumes.md) | reads of a volume with 3 slow replicas failed the reads of other volumes |
| [K940](K940-listing-after-power-loss-and-wipes.md) | after a loss of the masters, wiped servers waited for the repair delay, and so did a listing |
| [K941](K941-discarded-work-is-never-stalled.md) | a loop of discarded work never showed as stalled |
| [K942](K942-failed-start-shows-as-no-heartbeat.md) | a server that could not start showed as "no heartbeat" |
| [K950](K950-outage-starts-the-shedding.md) | after an outage, a node with spare capacity refused new HTTP reads |
| [K960](K960-distance-counts-as-congestion.md) | unequal distances counted as congestion |
| [K970](K970-address-book-traffic-at-a-start.md) | the gossip of a start grew with the square of the cluster |
| [K971](K971-pool-created-at-once.md) | the leader created the whole pool at once, which overloaded servers that share a machine |
| [K972](K972-traffic-started-with-a-backlog.md) | bellbench started its traffic with a backlog in a large cluster |
| [K973](K973-cold-client-collapse.md) | a client with empty caches collapsed under its first lookups |
| [K974](K974-short-pause-fails-reads.md) | a short pause of a client failed reads as an overload |
| [K980](K980-members-that-cannot-poll-block-uploads.md) | members that cannot poll block the uploads to new volumes |
| [K985](K985-overload-with-long-timeouts.md) | an overload by HTTP clients with long timeouts starts with seconds of almost no goodput (open) |
| [K986](K986-short-timeouts-after-a-stall.md) | after a stall, one HTTP client's short timeouts make a node refuse other reads (open) |
| [K993](K993-popular-photo-reconstruction-burst.md) | almost every member reconstructs a newly popular photo |
| [K994](K994-first-dial-multiplexes-a-surge.md) | a surge during a first dial moved to the multiplexer, and other reads failed |
| [K995](K995-late-write-misses-the-host-record.md) | a directory whose write ended late could be missing from the host's record |
| [K1001](K1001-accepted-rollback-gives-404.md) | after accept-rollback, acknowledged photos gave 404 |
| [K1002](K1002-restore-succeeds-with-404.md) | the restore of a volume succeeded, and its covered photos gave 404 |
| [K1003](K1003-failed-restore-returns-deleted.md) | a failed restore served deleted photos |
| [K1004](K1004-three-duplicates-return-deleted-photos.md) | three duplicates behind a partition returned deleted photos |
| [K1005](K1005-retirement-undoes-deletes.md) | a retirement at the survivor undid its deletes |
| [K1006](K1006-detach-guard-lost-with-the-leader.md) | a change of leader removed the guard of `site detach` |
| [K1007](K1007-replica-restored-with-its-memory.md) | a replica that was restored with its memory denied later uploads |
| [K1008](K1008-covered-time-ignores-the-peer-site.md) | the covered time ignored the other site |
| [K1009](K1009-empty-cluster-advances-covered-time.md) | an empty, recovered cluster advanced the covered time |
| [K1010](K1010-repeated-restore-prints-a-later-time.md) | a repeated restore of a volume printed a time after its lost deletes |
| [K1011](K1011-restore-all-restores-nothing.md) | `restore --all` succeeded and restored nothing |
| [K1012](K1012-lost-mirror-counts-as-mirrored.md) | a lost mirror counted as mirrored |
| [K1013](K1013-second-import-needs-every-member.md) | one down server blocked the second import, and `list` then omitted its photos |
| [K1014](K1014-leader-without-backup-url.md) | a leader without `--backup-url` stopped the backup silently |
| [K1015](K1015-bad-sector-in-the-backup.md) | one bad sector stopped the repair, and the restore of a volume |
| [K1020](K1020-self-copy-reverts-writes.md) | a copy of a key onto itself reverted puts and deletes |
| [K1021](K1021-empty-put-false-success.md) | after an empty put, boto3 reported a failed put as stored |
| [K1022](K1022-restore-loses-overwritten-keys.md) | the documented restore lost both versions of overwritten keys |
| [K1023](K1023-sqlite-restore-beside-old-log.md) | a SQLite index that was restored beside its old log served other keys' bytes |
| [K1024](K1024-migration-drops-objects.md) | the documented migration dropped objects and metadata, and its check passed |
| [K1025](K1025-refused-start-creates-tables.md) | a refused start turned the other gateways' 503 into 404 |
| [K1026](K1026-reads-from-former-primary.md) | a gateway read from a former primary |
| [K1027](K1027-failover-reverts-visible-writes.md) | a failover to the synchronous standby reverted visible writes |
| [K1028](K1028-last-modified-goes-backwards.md) | with a clock difference, `Last-Modified` went backwards |
| [K1029](K1029-repeated-completion-is-unchecked.md) | a repeated `CompleteMultipartUpload` verified nothing |
| [K1030](K1030-round-trip-per-row.md) | with a distant PostgreSQL, batch deletes failed and the queue never drained |
| [K1031](K1031-sqlite-backup-never-ends.md) | the documented `sqlite3 .backup` never ended beside puts |
| [K1032](K1032-small-faults-of-the-s3-gateway.md) | an empty condition, a weak token and a control character |
| [K1040](K1040-reconcile-misreads-exports.md) | `reconcile` listed photos in use as orphans, and the manual's command deleted them |
| [K1041](K1041-unit-hides-an-unmounted-disk.md) | the shipped unit disabled the guard against unmounted disks |
| [K1042](K1042-added-disks-are-forgotten.md) | a server forgot its added disks, and started empty with a new ID |
| [K1043](K1043-disks-inherit-the-state-of-a-path.md) | disks that moved inherited the state of their paths |
| [K1044](K1044-unusable-server-is-ready.md) | a server that could call no node was ready |
| [K1045](K1045-full-log-directories-refuse-uploads.md) | an import stopped with "the cluster is full" at 99% free |
| [K1046](K1046-read-only-disks-serve-nothing.md) | read-only disks served nothing |
| [K1047](K1047-low-space-alert-misses-unequal-servers.md) | `BellstoreLowSpace` never warned with unequal servers |
| [K1048](K1048-status-blames-an-intact-disk.md) | `status` blamed an intact disk for a refused start |
| [K1049](K1049-absolute-path-beside-base.md) | with `--base`, an absolute path of a copied manifest kept naming the original |
| [K1050](K1050-drains-and-rack-names.md) | a drain ignored the free space, two spellings were two racks, and an address stayed ambiguous |
| [K1051](K1051-dashboard-claims.md) | the dashboard was green beside faults, and showed unknown amounts as zero |
| [K1052](K1052-contradictions-in-the-manual.md) | the manual contradicted itself in 15 places, and had 4 false statements |
| [K1053](K1053-encoded-ids-look-like-orphans.md) | `reconcile` lists a photo as an orphan if the export encodes its ID (open) |
| [K1054](K1054-only-disk-read-only.md) | a server whose only disk is read-only does not start (open) |
| [K1060](K1060-lookup-replies.md) | unread lookup replies exhausted the memory of a server or a master |
| [K1061](K1061-pending-calls.md) | pending multiplexed calls exhausted the memory of a server or a master |
| [K1062](K1062-header-fields.md) | HTTP headers of many fields exhausted the memory of any node |
| [K1063](K1063-range-downloads.md) | unread range downloads exceeded the memory limit |
| [K1064](K1064-form-headers.md) | the part headers of forms exhausted the memory of a server |
| [K1065](K1065-pipelining-sheds-other-reads.md) | one pipelining connection made an idle node refuse most other reads |
| [K1066](K1066-unread-scrapes.md) | 16 unread scrapes disabled a node's metrics |
| [K1067](K1067-token-of-another-cluster.md) | a gateway accepted another cluster's token for its first read |
| [K1068](K1068-idle-connections-evict-a-download.md) | new idle connections evicted a running download |
| [K1069](K1069-path-and-half-close.md) | a stored photo gave 404 under another prefix, and a half-closed request 503 |
| [K1070](K1070-sigterm-and-cancel-attempt.md) | SIGTERM aborted a running download, and `CancelAttempt` ignored its deadline |
| [K1071](K1071-anonymous-calls-and-map-encodings.md) | anonymous callers could block syncs, retain map encodings and slow the dials of Go clients |
| [K1080](K1080-mirrors-never-catch-up.md) | mirrors never caught up on a slow or lossy link |
| [K1081](K1081-slow-link-stops-the-backup.md) | behind a slow link, the backup sent the same bytes again and again |
| [K1082](K1082-no-space-for-mirrors.md) | two empty sites could not mirror each other |
| [K1083](K1083-lost-journals-block-for-good.md) | after the loss of 9 journals, no command served the intact shards |
| [K1084](K1084-rollback-past-a-compaction.md) | `accept-rollback` left compacted volumes unreadable |
| [K1085](K1085-follower-without-the-peer.md) | one expired site token stopped the mirrors of its server |
| [K1086](K1086-mirror-misses-the-detach.md) | the replacement of a site waited for a mirror that had missed the detach |
| [K1087](K1087-acknowledge-all-skips-imports.md) | `acknowledge --all` left the survivor UNREADABLE |
| [K1088](K1088-disk-drain-waits-without-a-reason.md) | `disk drain --wait` neither ended nor failed while a server was down |
| [K1089](K1089-fill-never-ends.md) | an idle server moved shards between its disks without end |
| [K1090](K1090-lost-volume-stops-the-covered-time.md) | one lost volume stopped the covered time of the whole backup (open) |
| [K1100](K1100-burst-collapses-a-client.md) | one burst of reads collapses a Go client (open) |
| [K1101](K1101-load-step-starts-many-handshakes.md) | a step in the load starts 8 handshakes per server (open) |
| [K1102](K1102-core-count.md) | admission was often sized for one core |
| [K1103](K1103-masked-read-keeps-a-failed-source.md) | a reader with the read scope kept choosing a source that had failed |
| [K1104](K1104-bad-day-of-1000-processes.md) | 1,000 server processes fail the bad day (open) |
| [K1105](K1105-failed-reads-on-45-machines.md) | 45 machines failed 62 reads at their whole share of the load (open) |
| [K1106](K1106-deletes-fail-while-an-archive-loads.md) | deletes fail while an archived journal loads (open) |
| [K1107](K1107-uploads-without-a-permit.md) | uploads failed with "no upload permit" beside a reachable leader (open) |
| [K1108](K1108-unreadable-volumes-refuse-other-reads.md) | reads of unreadable volumes make a reader refuse others (open) |
| [K1200](K1200-replaced-log-of-the-same-length.md) | the backup took a replaced log of the same length for the copied one |
| [K1201](K1201-truncated-segment-keeps-deleted-photos.md) | a truncated segment of the backup kept its deleted photos |
| [K1202](K1202-restore-retains-a-lost-generation.md) | a repeated restore left a whole volume incomplete |
| [K1220](K1220-first-peer-read-needs-a-master.md) | a server's first read at the other site needed a master there |
| [K1221](K1221-cached-retirement.md) | a client failed the reads of a reopened volume |
| [K1222](K1222-accepted-loss-beside-the-peer.md) | a recovery served deleted photos whose tombstones the other site had |
| [K1223](K1223-deposed-leader-lists-volumes.md) | a deposed leader's volumes counted as all of its site |
| [K1224](K1224-attach-waits-for-lost-servers.md) | a returning site that has lost most of its servers cannot attach (open) |
| [K1225](K1225-full-site-fails-deletes.md) | a site without any headroom fails the deletes of the other's new volumes (open) |
| [K1240](K1240-cancellation-in-a-retired-volume.md) | a cancellation in a retired volume counted as done |
| [K1241](K1241-cancellation-delays-deletes.md) | one cancellation in an unavailable volume delayed every delete by up to 10 s |
| [K1260](K1260-uploads-start-after-a-fatal-failure.md) | `put` could start further uploads after a failure that stops it |
| [K1280](K1280-nested-json-grows-stacks.md) | nested JSON left a stack of 1 MiB on an idle connection |
| [K1281](K1281-quoted-printable-part.md) | a quoted-printable part of a form was decoded and stored |
| [K1282](K1282-refused-token-stays-refused.md) | a connection stayed unauthorized after its server had received the key |
| [K1300](K1300-distant-client-fails-its-first-read.md) | a new client fails its first read at a round trip of 250 ms (open) |
| [K1301](K1301-longer-round-trip-caps-a-client.md) | after its round trip rises, a client keeps failing reads (open) |
| [K1302](K1302-distant-copy-displaces-its-original.md) | a copy that started 80 ms away displaced its running original |
| [K1303](K1303-large-upload-on-a-slow-link.md) | a large upload never succeeded between servers with slow links |
| [K1304](K1304-independent-clients-collapse.md) | thousands of independent TLS clients collapse a cluster that is a third busy (open) |
| [K1320](K1320-resumed-gateway-deletes-newer-put.md) | a resumed gateway ran an abandoned delete, and erased a later put |
| [K1321](K1321-standby-behind-a-pooler.md) | behind PgBouncer, the gateway read from a standby |
| [K1322](K1322-locks-behind-a-pooler.md) | behind PgBouncer, a paused gateway kept its row locks |
| [K1323](K1323-detected-type-refuses-content.md) | a detected content type made valid content unstorable |
| [K1324](K1324-index-guard-on-the-index-disk.md) | at the shipped SQLite path, the guard against a missing index was lost with the index |
| [K1325](K1325-put-output-is-not-valid-input.md) | the output of `put` was no valid input if two names ended with a quote |
| [K1326](K1326-paused-node-blocks-a-shared-host-name.md) | one paused server blocked a new client whose endpoint named all servers |
| [K1327](K1327-s3-downloads-collapse.md) | above 30 large downloads, the S3 gateway aborted them |
| [K1328](K1328-checksum-collision-with-a-deleted-photo.md) | `put` refused an unrelated file as equal to a deleted photo |
| [K1340](K1340-restore-from-an-unmerged-peer.md) | a restore from a returning site undid the deletes of the survivor |
| [K1341](K1341-partial-mirror-log.md) | `check-stop` counted a mirror's log that lacked photos |
| [K1342](K1342-detach-ignores-a-running-peer.md) | `site detach` took a refusal for a stopped site |
| [K1343](K1343-withheld-volumes-count-as-readable.md) | `check-stop` said SAFE while no photo was readable |
| [K1344](K1344-restore-before-the-first-copy.md) | `restore VOLUME` succeeded and restored no photo |
| [K1345](K1345-fallback-to-a-restored-site.md) | a gateway returned deleted photos from a restored peer |
| [K1346](K1346-covered-time-of-a-fast-clock.md) | a leader with a fast clock stored a covered time after the loss |
| [K1347](K1347-retired-copy-blocks-deletes.md) | a retired copy blocked the deletes of its volume |
| [K1348](K1348-peer-masters-move.md) | new addresses of the masters cut the sites |
| [K1349](K1349-covered-time-passes-an-incomplete-volume.md) | the covered time passed the uploads that an incomplete volume lacks |
| [K1360](K1360-archive-ends-before-covered-time.md) | the index's archive ended before the covered time, and overwritten keys again had no version |
| [K1361](K1361-standby-of-recovered-index.md) | each standby of a recovered index promoted itself |
| [K1362](K1362-abandoned-put-after-a-wait.md) | a put committed seconds after its client had disconnected |
| [K1363](K1363-second-sqlite-restore.md) | a second SQLite restore accepted a foreign log |
| [K1364](K1364-two-commands-of-the-s3-manual.md) | two new commands of the S3 manual failed |
| [K1365](K1365-new-unit-forgets-host-record.md) | the new unit lost the host's record for one start |
| [K1370](K1370-address-change-exceeds-two-seconds.md) | the first fix of K1302 failed reads after an address change |
| [K1371](K1371-rolling-restart-fails-deletes.md) | takeovers overlapped in a rolling restart beside dead servers |
| [K1372](K1372-restored-replica-lists-too-few.md) | a restored replica that reached no other listed too few photos |
| [K1373](K1373-listing-seals-healthy-volumes.md) | listings beside uploads sealed healthy volumes |
| [K1380](K1380-restore-after-an-unfinished-attach.md) | after an unfinished attach, a restore from the peer still undid deletes |
| [K1381](K1381-restore-of-an-uncopied-volume.md) | a restore from a backup without the volume returned every deleted photo |
| [K1382](K1382-backup-reads-a-partial-mirror-log.md) | the covered time passed mirrored uploads that the copied log lacked |
| [K1383](K1383-rolled-back-volume-reopens.md) | a retired volume reopened on rolled-back journals |
| [K1384](K1384-covered-time-precedes-the-first-attach.md) | during the first attach, a restore claimed photos that it lacked |
| [K1385](K1385-lag-passes-an-incomplete-origin.md) | the lag passed uploads that only stopped servers had |
| [K1386](K1386-restore-from-an-incomplete-mirror.md) | `restore --from peer` exited with 0 and restored no photo |
| [K1400](K1400-reconstructions-after-a-stall.md) | the end of a stall starts reconstructions for owners that are about to reply |
| [K1401](K1401-short-pause-of-the-leader.md) | a short pause of the leader marks servers as down that are finding a proxy |
| [K1420](K1420-status-calls-rolled-back-logs-readable.md) | the status said "all data is readable" beside three rolled-back logs |
| [K1430](K1430-new-server-takes-a-siblings-identity.md) | a new server on a path that a sibling had drained took that sibling's identity |
| [K1431](K1431-only-disk-inherits-a-drained-path.md) | a server's only disk inherited a path that 8072b2b had drained |
| [K1432](K1432-address-change-at-100-ms.md) | an address change took 2.2 s for a new reader 100 ms away |
| [K1433](K1433-servers-turn-unready-when-masters-start.md) | all servers turned unready for 0.2 s when the masters started after them |
| [K1440](K1440-slow-uploads-are-disconnected.md) | slow form uploads were disconnected without a response |
| [K1441](K1441-idle-connections-retain-strings.md) | an idle connection kept its request line and its TLS server name, uncharged |
| [K1442](K1442-costly-headers-evict-downloads.md) | stalled requests of 4 KB evicted the running downloads of other clients |
| [K1450](K1450-failover-leaves-a-gap-in-the-archive.md) | a failover left a gap in the index's archive, and overwritten keys again had no version |
| [K1451](K1451-recovery-keeps-every-segment.md) | the manual's recovery kept every segment, and filled the disk |
| [K1452](K1452-no-recovery-of-the-index-alone.md) | the manual could not recover the index alone |
| [K1453](K1453-first-release-snapshot-accepts-a-log.md) | a SQLite snapshot from before the upgrade accepted the new gateway's log |
| [K1460](K1460-failback-waits-for-a-down-server.md) | a failback waits while one server of the returning site is down (open) |
| [K1461](K1461-refusal-hides-the-backup.md) | a refusal led away from the backup that had the photos |
| [K1470](K1470-restore-refused-after-a-delete.md) | `restore --all` took a cluster for occupied just after its last delete |
