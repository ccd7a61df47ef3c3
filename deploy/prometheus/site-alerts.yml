# Alerts for a cluster with a peer site. Load them in the Prometheus of each site. Without a peer site, none fires.
groups:
  - name: bellstore-sites
    rules:
      - alert: BellstoreSiteIsDetachedByPeer
        expr: max(bellstore_master_site_is_detached_by_peer) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "This site serves nothing by itself, because the other has detached."
          description: "Run 'bellstore site attach --wait'."

      - alert: BellstoreServersAreUnconfirmed
        expr: max(bellstore_master_site_unconfirmed_servers) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} servers serve no reads, because they have not confirmed the attachment."
          description: "Check their --peer-site flags, and that they reach the masters of the other site."

      - alert: BellstorePeerSiteIsUnreachable
        expr: max(bellstore_master_site_peer_is_reachable) == 0 and max(bellstore_master_site_is_attached) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The leader of the peer site does not answer, and deletes may fail."
          description: "'bellstore site status' shows the error. Detach only once every node of that site is stopped."

      - alert: BellstoreSiteIsNotAttached
        expr: max(bellstore_master_site_is_attached) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The sites are not attached, so the loss of one loses photos."
          description: "'bellstore site status' shows what an attach waits for."

      - alert: BellstoreMirrorLags
        expr: max(bellstore_master_site_lag_seconds) > 60 or max(bellstore_master_site_differing_journals) > 0 or max(bellstore_master_site_uncovered_volumes) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "This site lacks uploads or deletes of the other."
          description: "'bellstore site status' shows the lag, and why it does not shrink."

      - alert: BellstorePeerSiteTokenExpires
        expr: min(bellstore_master_site_token_expiry_seconds) < 7 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The token of the peer site expires in {{ $value | humanizeDuration }}."
          description: "Issue one with 'bellstore token --scope site' at the other site, and replace --peer-site-token-file on every node."
