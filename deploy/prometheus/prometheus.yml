# Scrapes one cluster, and loads the alert rules from this directory. List every master, server and gateway.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml
  - s3-alerts.yml
  - site-alerts.yml

scrape_configs:
  - job_name: bellstore
    # /metrics needs no token. A cluster without a key takes "scheme: http" and no tls_config.
    scheme: https
    tls_config:
      # The output of "bellstore ca --key-file cluster.key".
      ca_file: /etc/bellstore/ca.crt
    static_configs:
      - targets: [master1.example:9300, master2.example:9300, master3.example:9300]
        labels: {role: master}
      - targets: [server1.example:9310, server2.example:9310]
        labels: {role: server}
      # Only a gateway counts the reads that fail in it. One without --key-file listens on loopback, and needs a job with "scheme: http".
      - targets: [gateway1.example:9380]
        labels: {role: gateway}
  # S3 gateways have certificates of their own.
  #- job_name: bellstore-s3
  #  scheme: https
  #  static_configs:
  #    - targets: [s3-1.example:9443]
