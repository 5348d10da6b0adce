# Prometheus alert rules. They expect the nodes in a scrape job named xalog.
groups:
  - name: xalog
    rules:
      - alert: XalogNodeDown
        expr: up{job="xalog"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
          description: Its prepared branches keep their transactions waiting. Restart it on the same disk; never run xalog init.
      - alert: XalogNodeNotServing
        expr: xalog_serving == 0 unless xalog_stale == 1 unless xalog_following == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is still recovering, joining its group, without a quorum or blocked"
          description: xalog status shows which, and the progress of an index rebuild. A blocked node waits for its disk or for its followers.
      - alert: XalogStoreStale
        expr: xalog_stale == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks records that it acknowledged"
          description: It runs on an old copy of its disk and refuses every request.
      - alert: XalogNoMirrorCounts
        expr: xalog_counting_mirrors == 0 and xalog_member_voters > 1 and xalog_member_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no follower that can confirm records"
          description: It answers nothing. xalog members shows why.
      - alert: XalogGroupDegraded
        expr: xalog_failing_mirrors > 0 or xalog_counting_mirrors + xalog_following_learners < xalog_mirrors
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a peer that is failing or catching up"
          description: The group tolerates fewer failures, or a learner lags. Start the peer, or run xalog replace-member.
      - alert: XalogMemberSlow
        expr: avg_over_time(xalog_member_slow[5m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than the other voters"
          description: The loss of another voter would make the store slow. xalog members names the disk, the network or the CPU.
      - alert: XalogLeaderDegraded
        expr: >-
          label_replace(increase(xalog_slow_leader_transfers_total[30m]) > 0, "cause", "slow", "", "") or
          label_replace(increase(xalog_unreachable_leader_transfers_total[30m]) > 0, "cause", "unreachable", "", "")
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gave up its leadership because it was {{ $labels.cause }} for its clients"
          description: xalog members has the details. Check that machine, and the clients' routes to it.
      - alert: XalogNoSecondCopy
        expr: xalog_mirrors == 0 and xalog_serving == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has the only copy of its store"
          description: Losing its disk loses acknowledged commits. Run xalog add-member.
      - alert: XalogOldActiveBranch
        # Clients time a branch out after 60 s by default.
        expr: xalog_oldest_active_age_seconds > 30
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a branch that has been active for over 30 s"
          description: It keeps its locks until it votes or times out. xalog branches shows its client and its waiters.
      - alert: XalogBranchInDoubt
        expr: xalog_oldest_in_doubt_age_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a branch in doubt for over a minute"
          description: xalog branches lists it with its waiters. Check its transaction manager.
      - alert: XalogBranchStuckInDoubt
        expr: xalog_oldest_in_doubt_age_seconds > 900
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a branch in doubt for over 15 minutes"
          description: Its keys stay locked until it is decided. Recover its transaction manager before deciding it by hand.
      - alert: XalogHeuristicDecision
        expr: xalog_heuristic_branches > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a heuristic decision that is not acknowledged"
          description: xalog recover lists it. Compare it with the transaction's other branches before forgetting it.
      - alert: XalogStorageFull
        expr: xalog_storage_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses new writes"
          description: Only the reserve is left. Decisions and reads still work, and writes resume when space is freed.
      - alert: XalogStorageFilling
        expr: predict_linear(xalog_volume_available_bytes[1h], 12 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will fill its volume within 12 hours"
          description: Compare xalog_log_bytes with xalog_live_bytes, and grow the volume or delete rows.
      - alert: XalogOutcomesGrowing
        expr: deriv(xalog_retained_outcome_bytes[1d]) * 30 * 86400 > xalog_volume_available_bytes
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will fill its volume with retained outcomes within 30 days"
          description: A JTA manager never releases outcomes. Set or shorten --outcome-retention, or grow the volume.
      - alert: XalogCorruption
        expr: xalog_damaged_segments > 0 or increase(xalog_damaged_reads_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found corruption in its log"
          description: Its messages name the file and the offset.
      - alert: XalogIndexRepair
        expr: xalog_damaged_index_tables > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses some keys while it repairs its index"
          description: Check the device. A restart begins the repair again.
      - alert: XalogSlowSyncs
        expr: histogram_quantile(0.99, rate(xalog_sync_duration_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes over 50 ms for 1% of its syncs"
          description: Every prepare and commit waits for a sync. Check the disk.
      - alert: XalogLockConflicts
        expr: rate(xalog_lock_conflicts_total[5m]) > 1 + 0.05 * rate(xalog_committed_branches_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses many lock requests"
          description: xalog top shows the keys, and the clients that hold them.
      - alert: XalogCongested
        expr: rate(xalog_congestion_conflicts_total[5m]) > 1 + 0.025 * rate(xalog_committed_branches_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} makes its clients limit their transactions in flight"
          description: Lock conflicts are spread over many keys. Add capacity, or shorten the transactions.
      - alert: XalogThrottled
        expr: avg_over_time(xalog_throttled[10m]) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} delays new branches"
          description: The log, checkpoints or cleaning cannot keep up with the writes.
      - alert: XalogCleanerSweepsOften
        expr: rate(xalog_cleaner_sweep_seconds_total[3h]) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} spends most of its cleaner's time reading the index"
          description: Cleaning falls behind at twice this load. Give the node more free space for its marks, a faster disk or an idle core.
      - alert: XalogCacheTooSmall
        expr: rate(xalog_index_filter_evictions_total[10m]) > 100
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot keep the filters of its index in memory"
          description: Each cold row costs further disk reads. Give the node more memory, and raise or remove --cache-size.
      - alert: XalogOverloaded
        expr: >-
          max_over_time(xalog_overload_limit{limit!~"client_concurrency|storage"}[5m]) > 0
          and ignoring (limit, code) rate(xalog_request_errors_total{code="OVERLOADED"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests as OVERLOADED, at its limit {{ $labels.limit }}"
          description: /health and xalog top --json describe the limit.
      - alert: XalogCertificateExpiring
        expr: xalog_tls_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a certificate that expires within 14 days"
          description: Replace the files of --tls-certificate and --tls-key. No restart is needed.
      - alert: XalogCertificateExpiringWithinADay
        expr: xalog_tls_certificate_expiry_timestamp_seconds - time() < 86400
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a certificate that has expired, or expires within a day"
          description: After that, no client or peer can connect. Replace the files of --tls-certificate and --tls-key.
      - alert: XalogCertificateAuthorityExpiring
        expr: xalog_tls_ca_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} trusts an authority that expires within 60 days"
          description: Add its successor to every CA file, replace the certificates, and then remove it.
      - alert: XalogAccessRulesReloadFailed
        expr: xalog_access_rules_reload_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot load its access rules"
          description: It still uses the previous ones, so a revocation has no effect, and it could not restart. Its log has the line.
      - alert: XalogTlsReloadFailed
        expr: xalog_tls_reload_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot load its TLS files"
          description: It still uses the previous ones, but could not restart. Its log has the cause.
