# Run with: promtool test rules packaging/prometheus-alerts.test.yml
rule_files: [prometheus-alerts.yml]
tests:
  - name: a nightly shutdown that is repaired in time raises no alert
    interval: 1m
    input_series:
      - {series: 'heronfs_chunks_by_copy_count{instance="a",copies="1"}', values: "0 3x3 0x40"}
      - {series: 'heronfs_chunks_by_copy_count{instance="a",copies="2"}', values: "0 90x15 0x30"}
      - {series: 'heronfs_index_groups_leaderless{instance="a"}', values: "0 1 0x40"}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[40m])', eval_time: 40m, exp_samples: []}

  - name: each lasting fault raises its alert
    interval: 1m
    input_series:
      - {series: 'heronfs_chunks_by_copy_count{instance="a",copies="1"}', values: "3x40"}
      - {series: 'heronfs_index_groups_leaderless{instance="a"}', values: "1x40"}
      - {series: 'up{job="heronfs",instance="a"}', values: "1x40"}
      - {series: 'up{job="heronfs",instance="b"}', values: "0x40"}
      - {series: 'heronfs_used_bytes{instance="a"}', values: "80x40"}
      - {series: 'heronfs_capacity_bytes{instance="a"}', values: "100x40"}
      - {series: 'heronfs_fault{instance="a",kind="isolated"}', values: "1x40"}
      - {series: 'heronfs_fault{instance="a",kind="disk_failed"}', values: "1x40"}
      - {series: 'heronfs_fault{instance="a",kind="index_failed"}', values: "1x40"}
      - {series: 'heronfs_unreachable_peers{instance="a"}', values: "1x40"}
      - {series: 'heronfs_corrupt_chunks_total{instance="a"}', values: "0x20 1x20"}
      - {series: 'heronfs_credential_expiry_timestamp_seconds{instance="a"}', values: "86400x40"}
      - {series: 'heronfs_certificate_expiry_timestamp_seconds{instance="a"}', values: "43200x40"}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: "{}", value: 12}]
