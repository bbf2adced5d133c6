# Example alert rules. They expect the peers to be scraped as the job "heronfs".
# One offline peer is normal, so no rule reports that.
groups:
  - name: heronfs
    rules:
      - alert: HeronfsLastCopy
        expr: sum(heronfs_chunks_by_copy_count{copies="1"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} chunks have one live copy. Run heronfs fsck."

      - alert: HeronfsRepairOverdue
        # Ten minutes of nightly shutdown, and then the fifteen that repair may take.
        expr: sum(heronfs_chunks_by_copy_count{copies=~"1|2"}) > 0
        for: 25m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} chunks have fewer than 3 live copies. Check free space."

      - alert: HeronfsIndexWithoutLeader
        expr: sum(heronfs_index_groups_leaderless) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "An index group has no leader. heronfs volume list shows which volume."

      - alert: HeronfsManyPeersOffline
        expr: avg(up{job="heronfs"}) < 0.6
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the peers answer."

      - alert: HeronfsClusterNearlyFull
        # Peers stop background pulls at 85%, and uploads at 90%.
        expr: sum(heronfs_used_bytes) / sum(heronfs_capacity_bytes) > 0.75
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The online peers are {{ $value | humanizePercentage }} full."

      - alert: HeronfsPeerIsolated
        expr: heronfs_fault{kind="isolated"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot join the ring. Check its seeds, firewall and credential."

      - alert: HeronfsPeerUnreachable
        # A neighbor reports it too, because the firewall may also block the scrape.
        expr: sum(heronfs_unreachable_peers) > 0 or sum(heronfs_fault{kind="unreachable"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} peers accept no connections. heronfs status names them."

      - alert: HeronfsDiskFailed
        expr: heronfs_fault{kind="disk_failed"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its data directory. Check its disk."

      - alert: HeronfsIndexFailed
        expr: heronfs_fault{kind="index_failed"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its index database. Check its log and its disk."

      - alert: HeronfsCorruptChunks
        expr: increase(heronfs_corrupt_chunks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found corrupt chunks. Check its disk."

      - alert: HeronfsCredentialExpiring
        expr: min(heronfs_credential_expiry_timestamp_seconds) - time() < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A fleet credential expires within 90 days. Rotate it."

      - alert: HeronfsCertificateNotRenewed
        # A machine renews its certificate of 90 days when it starts, and daily.
        expr: heronfs_certificate_expiry_timestamp_seconds - time() < 45 * 86400 and heronfs_certificate_expiry_timestamp_seconds < heronfs_credential_expiry_timestamp_seconds
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot renew its certificate. A seed needs a valid peer.pem."
