# Alert rules for the S3 gateways of one cluster. They are silent if there is none.
groups:
  - name: bellstore-s3
    rules:
      - alert: BellstoreS3BackendUnreachable
        expr: bellstore_s3_backend_reachable == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the {{ $labels.backend }}."
          description: "It answers requests with 503. Its log has the cause."

      - alert: BellstoreS3RequestsFailing
        expr: >-
          sum(rate(bellstore_s3_request_duration_seconds_count{status=~"500|503"}[2m]))
          / sum(rate(bellstore_s3_request_duration_seconds_count[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the S3 requests fail."
          description: "Check the gateways' logs and 'bellstore status'. 'bellstore-s3 check' lists the keys that lack their photos."

      - alert: BellstoreS3DeletionsStuck
        expr: min(min_over_time(bellstore_s3_queued_deletions[30m])) >= 10000
        labels: {severity: warning}
        annotations:
          summary: "At least 10,000 deletions have been queued for 30 minutes."
          description: "The photos of deleted keys stay in the store. The gateways log the cause."
