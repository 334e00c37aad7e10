# Example Prometheus alert rules. They assume one scrape job per database, with a name that starts with "fstore".
# monitoring.md explains the metrics.
groups:
  - name: fstore
    rules:
      - alert: FstoreNodeDown
        expr: up{job=~"fstore.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."

      - alert: FstoreNoPrimary
        expr: max by (job) (fstore_primary) == 0 unless max by (job) (fstore_follows_standby) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} has no primary. Start one, or send PROMOTE to a promotable follower."

      - alert: FstorePrimaryFlapping
        expr: max by (job) (delta(fstore_term[10m]) and fstore_uptime_seconds > 600) > 3
        labels: {severity: warning}
        annotations:
          summary: "The primary of {{ $labels.job }} keeps changing. Check the network between the promotable nodes."

      - alert: FstoreNodeNotReady
        expr: fstore_ready == 0 unless fstore_cache_only == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is recovering or filling its caches. fstore status has its progress."

      # The excluded problems have their own rules below.
      - alert: FstoreNodeProblem
        expr: >
          fstore_problem{name!~"stale|store_failing|writes_failing|writes_unstored|log_nodes_failing|reads_.*|.*_behind|file_invalid"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.name }}. fstore status has the cause."

      - alert: FstoreNodeStale
        expr: fstore_staleness_seconds > 2 unless fstore_follows_standby == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot prove that it is current. If all nodes fire, the store is down."

      - alert: FstoreReadsRefused
        expr: >
          sum without (code) (rate(fstore_reads_refused_total[2m]))
          / (sum without (code) (rate(fstore_reads_refused_total[2m])) + rate(fstore_reads_total[2m])) > 0.001
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanizePercentage }} of its reads."

      - alert: FstoreWritesFailing
        expr: sum without (code) (rate(fstore_writes_failed_total{code=~"UNAVAILABLE|INDETERMINATE"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Writes fail on {{ $labels.instance }}. Check the store's space and the node's write access."

      - alert: FstoreReadsSlow
        expr: histogram_quantile(0.99, sum without (path) (rate(fstore_read_duration_seconds_bucket[2m]))) > 0.005
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The read p99 of {{ $labels.instance }} is {{ $value | humanizeDuration }}."

      - alert: FstoreCacheTooSmall
        expr: rate(fstore_reads_store_miss_total[5m]) / rate(fstore_reads_total[5m]) > 0.01
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the reads on {{ $labels.instance }} wait for the store."

      - alert: FstoreCoverageLow
        expr: fstore_cache_coverage_percent < 99 and fstore_cache_members > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disks that {{ $labels.instance }} can reach hold only {{ $value }}% of the database."

      - alert: FstoreFillStalled
        expr: fstore_fill_remaining_bytes > 0 and delta(fstore_fill_remaining_bytes[5m]) >= 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} lacks {{ $value | humanize1024 }}B and makes no progress."

      - alert: FstorePeersFailing
        expr: rate(fstore_peer_errors_total[2m]) / rate(fstore_peer_requests_total[2m]) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests of {{ $labels.instance }} to its peers fail."

      - alert: FstoreReadersSaturated
        expr: rate(fstore_reader_cpu_seconds_total[2m]) / fstore_reader_threads > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The reader threads of {{ $labels.instance }} are nearly saturated. Add threads or followers."

      - alert: FstoreAdoptionBehind
        expr: fstore_adoption_backlog > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} checkpoints behind."

      - alert: FstoreCheckpointsBehind
        expr: fstore_checkpoints_behind == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} publishes no checkpoints. Writes stop when its overlay is full."

      - alert: FstoreClockSkew
        expr: fstore_expiry_clock_skew_seconds > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clocks of {{ $labels.instance }} and the store differ, so rows expire {{ $value | humanizeDuration }} late."

      - alert: FstoreStoreFailing
        expr: fstore_store_failing == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Store requests of {{ $labels.instance }} fail. INFO has last_store_error."

      - alert: FstoreStoreThrottling
        expr: rate(fstore_store_throttled_total[2m]) / rate(fstore_store_requests_total[2m]) > 0.01
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The store throttles over 1% of the requests of {{ $labels.instance }}. Their retries add latency."

      - alert: FstoreDiskCacheErrors
        expr: increase(fstore_disk_cache_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk cache of {{ $labels.instance }} fails or returns corrupt pages."

      - alert: FstoreMemoryOverLimit
        expr: fstore_process_rss_bytes > fstore_memory_limit_bytes + 512 * 1024 * 1024
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanize1024 }}B, far more than --memory-cache."

      - alert: FstoreClientsRejected
        expr: increase(fstore_connections_rejected_total[5m]) + increase(fstore_clients_evicted_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has reached --max-clients or --client-buffer-limit."

      - alert: FstoreSecurityFileInvalid
        expr: fstore_security_files_valid == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} ignores a changed users file or certificate, and would not restart with it."

      - alert: FstoreCertificateExpiring
        expr: (fstore_tls_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."

      - alert: FstoreLogNodeFilling
        expr: fstore_log_node_used_bytes / fstore_log_node_capacity_bytes > 0.5 or fstore_log_node_full == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The log of {{ $labels.instance }} is filling up. Check the store, the checkpoints and its disk space."

      - alert: FstoreLogNodeSlow
        expr: histogram_quantile(0.99, rate(fstore_log_node_sync_duration_seconds_bucket[2m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The sync p99 of {{ $labels.instance }} is {{ $value | humanizeDuration }}. Check its disk."

      - alert: FstoreLogNodesMissing
        expr: fstore_log_members_working < 3 and fstore_primary == 1 and fstore_log_nodes_configured > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} log nodes take the writes of {{ $labels.instance }}. fstore log names the others."

      - alert: FstoreWritesUnstored
        expr: fstore_log_unstored_age_seconds > 10
        labels: {severity: critical}
        annotations:
          summary: "The last {{ $value | humanizeDuration }} of writes are only on the log nodes. Check the store."

      - alert: FstoreNoPromotableFollower
        expr: sum by (job) (fstore_promotable) < 2 and max by (job) (fstore_log_nodes_configured) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has log nodes, so fresh reads stop with its primary. Add a --promotable follower."

      # FstoreNodeDown covers a copier that has exited.
      - alert: FstoreStandbyBehind
        expr: fstore_standby_lag_seconds > 5 or fstore_standby_checkpoint_lag_seconds > 120
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The standby of {{ $labels.instance }} is behind its source. The copier's log has the cause."

      - alert: FstoreRouterReadsSlow
        expr: histogram_quantile(0.99, rate(fstore_router_read_duration_seconds_bucket[2m])) > 0.005
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The clients of {{ $labels.instance }} see a read p99 of {{ $value | humanizeDuration }}. See its SLOWLOG."

      - alert: FstoreRouterReadsRefused
        expr: rate(fstore_router_reads_refused_total[2m]) / rate(fstore_router_reads_total[2m]) > 0.001
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the reads through {{ $labels.instance }} are refused."

      - alert: FstoreRouterWithoutPrimary
        expr: fstore_router_has_primary == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no primary. Its log has the cause for each node."
