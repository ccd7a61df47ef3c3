# Alert rules for one cluster. Scrape /metrics on every master, server and gateway. Only the leading
# master exports the state of the cluster, so max() selects its value whichever master leads.
groups:
  - name: bellstore
    rules:
      - alert: BellstoreVolumesUnreadable
        expr: max(bellstore_master_unreadable_volumes) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes are unreadable."
          description: "Restart the servers that 'bellstore status' lists as down. Do not erase their disks."

      - alert: BellstoreHTTPReadsFailing
        expr: >-
          sum(rate(bellstore_failed_read_duration_seconds_count{kind="http"}[2m]))
          / sum(rate(bellstore_http_request_duration_seconds_count{operation="read"}[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the HTTP reads fail."
          description: "'bellstore status' lists unreadable volumes and the servers to bring back. Without any, look for overload."

      # A Go client's read fails in the client, so the servers see only its attempts.
      - alert: BellstoreReadAttemptsFailing
        expr: >-
          sum(rate(bellstore_failed_read_duration_seconds_count{kind="attempt"}[2m]))
          / (sum(rate(bellstore_failed_read_duration_seconds_count{kind="attempt"}[2m])) + sum(rate(bellstore_read_duration_seconds_count[2m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Servers answer {{ $value | humanizePercentage }} of the read attempts with an error."
          description: "Readers retry on other servers, and may fail. Check 'bellstore status', and the application's errors."

      - alert: BellstoreNoRedundancy
        expr: max(bellstore_master_failure_tolerance) == 0 and max(bellstore_master_degraded_volumes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "One more server failure can make a volume unreadable."
          description: "Stop all maintenance until repair has restored redundancy."

      - alert: BellstoreNoLeader
        expr: absent(bellstore_master_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No master is the leader."
          description: "Reads and deletes continue, and uploads for up to 10 minutes. Repair and new volumes need a majority of the masters."

      - alert: BellstoreUploadsRefused
        expr: max(bellstore_master_volumes_accepting_uploads) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No volume accepts uploads."
          description: "The Uploads line of 'bellstore status' gives the reason."

      - alert: BellstoreVolumesIncomplete
        expr: max(bellstore_master_volumes_that_may_lack_photos) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes lost logs or shard blocks and may lack photos."
          description: "Restart the servers that 'bellstore status' lists as down, and do not erase their disks. If they cannot return, run 'bellstore acknowledge'."

      - alert: BellstoreRepairSlow
        expr: max(bellstore_master_degraded_volumes) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes are degraded, and redundancy has been reduced for 2 hours."
          description: "'bellstore status' lists what each volume is waiting for."

      - alert: BellstoreWorkStalled
        expr: max(bellstore_master_stalled_volumes) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Seals, repairs, compactions or drops of {{ $value }} volumes make no progress."
          description: "'bellstore status' lists what each volume is waiting for."

      - alert: BellstoreMaintenanceOverdue
        expr: max(bellstore_master_erasure_overdue_volumes + bellstore_master_scrub_overdue_volumes) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} compactions or scrubs have missed --max-garbage-age or --scrub-interval."
          description: "Raise 'bellstore job-share', or set the periods that docs/scaling.md calculates."

      - alert: BellstoreServersUnusable
        expr: max(bellstore_master_unusable_servers) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers are down, unreachable, isolated or unwritable."
          description: "'bellstore status' gives the reason. Their shards are rebuilt automatically. Fix or drain them."

      - alert: BellstoreRackToleranceLost
        expr: max(bellstore_master_rack_dependent_volumes) > 0 and max(bellstore_master_rack_tolerance_attainable) == 1
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "The loss of one rack can make {{ $value }} volumes unreadable."
          description: "The Racks line of 'bellstore status' gives the reason."

      - alert: BellstoreLinksCut
        expr: max(bellstore_master_cut_links) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} links between live servers are cut."
          description: "'bellstore status' lists them with their errors. Check firewalls, routes and the MTU."

      - alert: BellstoreMastersDown
        expr: max(bellstore_master_masters{state="down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} masters are down."
          description: "Repair and new volumes stop without a majority of the masters. Restart or replace those that 'bellstore status' lists as down."

      - alert: BellstoreMastersLagging
        expr: max(bellstore_master_masters{state="catching_up"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} masters answer, but do not follow the leader's log."
          description: "Check their logs, their disks and their connections to the other masters."

      - alert: BellstoreDiskFailed
        expr: max(bellstore_master_failed_directories) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} data directories are out of service."
          description: "'bellstore disk list' shows each directory's error. Replace the disk, and the server uses it by itself."

      - alert: BellstoreLowSpace
        expr: max(bellstore_master_usable_free_bytes / bellstore_master_usable_capacity_bytes) < 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the usable capacity is left for new volumes."
          description: "Uploads fail at 0%. Each volume needs room on 14 servers: add servers, or disks to the fullest ones."

      - alert: BellstoreLogDirectoryFull
        expr: bellstore_disk_free_bytes{role="log"} / bellstore_disk_capacity_bytes{role="log"} < 0.15
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the log directory of {{ $labels.instance }} is free."
          description: "Its logs go to the data disks, which makes uploads slower. Remove other files, or raise 'bellstore job-share' if many volumes are sealing."

      - alert: BellstoreCertificateExpiring
        expr: bellstore_tls_certificate_expiry_seconds < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          description: "Install a new --tls-cert, or a new --tls-ca if its issuer expires, and restart the node. Callers refuse an expired certificate."

      - alert: BellstoreLeaseFailures
        expr: rate(bellstore_lease_failures_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses reads because it cannot reach enough peers."
          description: "Check the network between the servers."

      - alert: BellstoreJournalWriteErrors
        expr: increase(bellstore_journal_write_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its deletion journals."
          description: "Check its disks for errors and free space."

      - alert: BellstoreShardWriteErrors
        expr: increase(bellstore_shard_write_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write shards."
          description: "Check its disks for errors, free space and quotas."

      - alert: BellstoreLeaderCannotReachServer
        expr: increase(bellstore_embedded_calls_total[30m]) > 0
        for: 40m
        labels: {severity: warning}
        annotations:
          summary: "The leader cannot connect to {{ $labels.instance }}."
          description: "Its orders travel in heartbeats, which is slower. Check the network from the masters to this server."

      - alert: BellstoreServerCannotReachLeader
        expr: max_over_time(bellstore_uses_heartbeat_proxy[2m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot connect to the leader."
          description: "A peer forwards its heartbeats. Check the network from this server to the masters."

      - alert: BellstoreSlowReads
        expr: histogram_quantile(0.99, sum by (le) (rate(bellstore_read_duration_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The read p99 is {{ $value | humanizeDuration }}."
          description: "Look for a slow disk, or a high reconstruction rate."

  - name: bellstore-backup
    rules:
      - alert: BellstoreBackupIsOld
        expr: max(bellstore_master_backup_age_seconds) > 120
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The backup is incomplete, or lacks more than 2 minutes of uploads and deletes."
          description: "'bellstore backup' shows the time that it covers, and why it does not advance."

      - alert: BellstoreBackupIsFailing
        expr: max(bellstore_master_backup_is_failing) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The backup keeps failing, or cannot erase deleted photos."
          description: "'bellstore backup' shows the error."
