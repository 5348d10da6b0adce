# Run with `promtool test rules`.
rule_files: [archive-alerts.yml]
tests:
  - name: one of two archivers works, until its series ends
    interval: 1m
    input_series:
      - {series: 'xalog_archive_restorable_timestamp_seconds{instance="healthy"}', values: 0+60x10 stale}
      - {series: 'xalog_archive_restorable_timestamp_seconds{instance="cut-off"}', values: 0x10 stale}
      - {series: xalog_archive_oldest_base_timestamp_seconds, values: 1x10}
      - {series: xalog_archive_gaps_total, values: 1x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="XalogArchiveBehind"}', value: 1}
  - name: the archive has stopped advancing
    interval: 1m
    input_series:
      - {series: xalog_archive_restorable_timestamp_seconds, values: 1x4400}
      - {series: xalog_archive_oldest_base_timestamp_seconds, values: 1x4400}
      - {series: xalog_archive_gaps_total, values: 0x4390 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4400m
        exp_samples:
          - {labels: '{alertname="XalogArchiveBehind"}', value: 1}
          - {labels: '{alertname="XalogArchiveGap"}', value: 1}
          - {labels: '{alertname="XalogArchiveBaseOld"}', value: 1}
