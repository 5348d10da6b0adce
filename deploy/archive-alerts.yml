# Prometheus alert rules for one fleet's archive. They stay silent while any of its archivers works.
groups:
  - name: xalog-archive
    rules:
      - alert: XalogArchiveBehind
        expr: abs(time() - (max(xalog_archive_restorable_timestamp_seconds) or vector(0))) > 120
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The archive's latest restorable time is over two minutes from the present
          description: No archiver runs, a store is silent, old or without a base, a restore awaits its check, the bucket fails, or a clock is wrong. See the archiver's log.
      - alert: XalogArchiveGap
        expr: sum(increase(xalog_archive_gaps_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: The archive has a new gap
          description: xalog verify --archive lists the restorable times. If a store's history had expired, raise its --history-size.
      - alert: XalogArchiveBaseOld
        expr: time() - max(xalog_archive_oldest_base_timestamp_seconds > 0) > 3 * 86400
        labels: {severity: warning}
        annotations:
          summary: A store has had no new base for three days
          description: Pruning waits for one, and restores take longer. See the archiver's log.
