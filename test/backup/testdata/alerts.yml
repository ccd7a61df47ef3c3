# These rules join deploy/prometheus/alerts.yml when the backup no longer needs the build tag preview.
groups:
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
