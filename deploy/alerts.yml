# Prometheus alert rules for one arimadb cluster for each job. docs/deployment.md describes the metrics.
groups:
  - name: arimadb
    rules:
      - alert: ArimadbBlocksUnavailable
        expr: max by (job) (arimadb_blocks_unavailable) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} blocks have no live replica. arimadb_replication lists their tables."
      - alert: ArimadbNoLeader
        expr: max by (job) (arimadb_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator is the leader. Start a majority of them.
      # A failed scrape removes a node's series. A job is known by its workers or its recent coordinators, and absent() covers a single one without either.
      - alert: ArimadbCoordinatorsDown
        expr: >
          (count by (job) (arimadb_disk_budget_bytes or last_over_time(arimadb_leader[1d])) and on (job) up unless on (job) arimadb_leader)
          or on () absent(arimadb_leader)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator answers. Start a majority of them.
      - alert: ArimadbZoneDown
        expr: max by (job, zone) (arimadb_workers{state="live"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No worker of zone '{{ $labels.zone }}' is live."
      - alert: ArimadbWorkersDown
        expr: max by (job, zone) (arimadb_workers{state="down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} workers of zone '{{ $labels.zone }}' are down. Restart or decommission them."
      - alert: ArimadbBlocksUnderReplicated
        expr: max by (job) (arimadb_blocks_under_replicated) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Repair has not restored the replicas of {{ $value }} blocks. Check the live workers and their disk space."
      - alert: ArimadbBlocksMisplaced
        expr: max by (job) (arimadb_blocks_misplaced) > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} blocks are not on their replica sets. Check the zones and their disk space."
      - alert: ArimadbCoordinatorLagging
        expr: >
          arimadb_catalog_applied_index < on (job) group_left max by (job) (arimadb_catalog_applied_index offset 1m)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The catalog of {{ $labels.instance }} is over a minute behind."
      - alert: ArimadbSearchesQueued
        expr: max by (job) (arimadb_searches_longest_wait_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A search has been queued for {{ $value | humanizeDuration }}. arima_fits shows the running ones; cancel some, or add workers."
      - alert: ArimadbDiskNearlyFull
        expr: arimadb_disk_used_bytes / arimadb_disk_budget_bytes > 0.75
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Blocks use {{ $value | humanizePercentage }} of the disk budget of {{ $labels.instance }}. Clustering stops at 80%."
