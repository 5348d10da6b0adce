# Run with `promtool test rules`. Each alert fires for its own instance, and none for the healthy one.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{instance="healthy",job="xalog"}', values: 1x40}
      - {series: 'up{instance="down",job="xalog"}', values: 0x40}
      - {series: 'xalog_serving{instance="healthy"}', values: 1x40}
      - {series: 'xalog_serving{instance="recovering"}', values: 0x40}
      - {series: 'xalog_serving{instance="stale"}', values: 0x40}
      - {series: 'xalog_stale{instance="healthy"}', values: 0x40}
      - {series: 'xalog_stale{instance="stale"}', values: 1x40}
      - {series: 'xalog_oldest_in_doubt_age_seconds{instance="healthy"}', values: 0.01x40}
      - {series: 'xalog_oldest_in_doubt_age_seconds{instance="in-doubt"}', values: 0+60x40}
      - {series: 'xalog_heuristic_branches{instance="healthy"}', values: 0x40}
      - {series: 'xalog_heuristic_branches{instance="heuristic"}', values: 1x40}
      - {series: 'xalog_storage_full{instance="healthy"}', values: 0x40}
      - {series: 'xalog_storage_full{instance="full"}', values: 1x40}
      - {series: 'xalog_volume_available_bytes{instance="healthy"}', values: 1e12-1e6x40}
      - {series: 'xalog_volume_available_bytes{instance="filling"}', values: 1e11-1e9x40}
      - {series: 'xalog_damaged_segments{instance="healthy"}', values: 0x40}
      - {series: 'xalog_damaged_segments{instance="damaged"}', values: 1x40}
      - {series: 'xalog_damaged_reads_total{instance="healthy"}', values: 0x40}
      - {series: 'xalog_damaged_reads_total{instance="misread"}', values: 0x35 1x4}
      - {series: 'xalog_sync_duration_seconds_bucket{instance="healthy",le="0.0512"}', values: 0+1000x40}
      - {series: 'xalog_sync_duration_seconds_bucket{instance="slow",le="0.0512"}', values: 0+900x40}
      - {series: 'xalog_sync_duration_seconds_bucket{instance="healthy",le="0.0016"}', values: 0+1000x40}
      - {series: 'xalog_sync_duration_seconds_bucket{instance="slow",le="0.0016"}', values: 0+100x40}
      - {series: 'xalog_sync_duration_seconds_bucket{instance="healthy",le="+Inf"}', values: 0+1000x40}
      - {series: 'xalog_sync_duration_seconds_bucket{instance="slow",le="+Inf"}', values: 0+1000x40}
      - {series: 'xalog_lock_conflicts_total{instance="healthy"}', values: 0+100x40}
      - {series: 'xalog_lock_conflicts_total{instance="contended"}', values: 0+20000x40}
      - {series: 'xalog_committed_branches_total{instance="healthy"}', values: 0+100000x40}
      - {series: 'xalog_committed_branches_total{instance="contended"}', values: 0+100000x40}
      - {series: 'xalog_throttled{instance="healthy"}', values: 0x40}
      - {series: 'xalog_throttled{instance="throttled"}', values: 1x40}
      - {series: 'xalog_request_errors_total{instance="healthy",code="OVERLOADED"}', values: 0x40}
      - {series: 'xalog_request_errors_total{instance="overloaded",code="OVERLOADED"}', values: 0+10x40}
      - {series: 'xalog_serving{instance="unconfirmed"}', values: 1x40}
      - {series: 'xalog_counting_mirrors{instance="unconfirmed"}', values: 0x40}
      - {series: 'xalog_mirrors{instance="unconfirmed"}', values: 1x40}
      - {series: 'xalog_serving{instance="unmirrored"}', values: 1x40}
      - {series: 'xalog_mirrors{instance="unmirrored"}', values: 0x40}
      - {series: 'xalog_counting_mirrors{instance="unmirrored"}', values: 0x40}
      - {series: 'xalog_mirrors{instance="healthy"}', values: 2x40}
      - {series: 'xalog_counting_mirrors{instance="healthy"}', values: 2x40}
      - {series: 'xalog_failing_mirrors{instance="healthy"}', values: 0x40}
      - {series: 'xalog_mirrors{instance="degraded"}', values: 2x40}
      - {series: 'xalog_counting_mirrors{instance="degraded"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="XalogNodeDown",instance="down"}', value: 1}
          - {labels: '{alertname="XalogNodeNotServing",instance="recovering"}', value: 1}
          - {labels: '{alertname="XalogStoreStale",instance="stale"}', value: 1}
          - {labels: '{alertname="XalogNoMirrorCounts",instance="unconfirmed"}', value: 1}
          - {labels: '{alertname="XalogMirrorDegraded",instance="unconfirmed"}', value: 1}
          - {labels: '{alertname="XalogMirrorDegraded",instance="degraded"}', value: 1}
          - {labels: '{alertname="XalogBranchInDoubt",instance="in-doubt"}', value: 1}
          - {labels: '{alertname="XalogBranchStuckInDoubt",instance="in-doubt"}', value: 1}
          - {labels: '{alertname="XalogHeuristicDecision",instance="heuristic"}', value: 1}
          - {labels: '{alertname="XalogStorageFull",instance="full"}', value: 1}
          - {labels: '{alertname="XalogStorageFilling",instance="filling"}', value: 1}
          - {labels: '{alertname="XalogCorruption",instance="damaged"}', value: 1}
          - {labels: '{alertname="XalogSlowSyncs",instance="slow"}', value: 1}
          - {labels: '{alertname="XalogLockConflicts",instance="contended"}', value: 1}
          - {labels: '{alertname="XalogThrottled",instance="throttled"}', value: 1}
          - {labels: '{alertname="XalogOverloaded",instance="overloaded"}', value: 1}
          - {labels: '{alertname="XalogCorruption",instance="misread"}', value: 1}
