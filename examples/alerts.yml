# Prometheus alert rules. Scrape /metrics on every gateway, as the job "deltaflow". docs/operations/runbook.md says what to do.
groups:
  - name: deltaflow
    rules:
      - alert: GatewayDown
        expr: up{job="deltaflow"} == 0
        for: 30s
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} doesn't answer" }
      - alert: LogStalled
        expr: max(delta(deltaflow_commit_time_milliseconds[1m])) < 30000
        for: 30s # Without this delay, the alert would fire at the second scrape, before there is a minute of samples.
        labels: { severity: critical }
        annotations: { summary: "The log has stood still for half of the last minute" }
      - alert: AnswersLate
        expr: deltaflow_slowest_view_lag_seconds > 1
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "A view is {{ $value }} s behind on {{ $labels.instance }}" }
      - alert: ViewBroken
        expr: max by (view) (deltaflow_view_broken) > 0
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.view }} cannot be read, because a row causes an error in it" }
      - alert: ViewSuspended
        expr: max by (view) (deltaflow_view_suspended) > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.view }} is suspended" }
      - alert: ViewStopped
        expr: max by (view) (deltaflow_view_stopped) > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.view }} has stopped" }
      - alert: NodeBehind
        expr: max by (node) (deltaflow_node_in_order) == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.node }} is down or catching up, so the cluster may not survive losing another" }
      - alert: InputDeferred
        expr: sum(rate(deltaflow_batches_deferred_total[1m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Input has been turned away with 429 for five minutes" }
      - alert: ClockAhead
        # While the log is stalled, every clock gets ahead of commit time. LogStalled reports that case.
        expr: max by (instance) (deltaflow_clock_ahead_seconds > 10 and delta(deltaflow_commit_time_milliseconds[1m]) > 50000)
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "The clock of {{ $labels.instance }} is ahead of commit time" }
      - alert: RowsRefused
        expr: sum(rate(deltaflow_rows_refused_total[5m])) > 0.01 * sum(rate(deltaflow_rows_accepted_total[5m]))
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Over 1% of rows are refused" }
      - alert: ConnectorStalled
        expr: max by (connector) (deltaflow_connector_stalled) > 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.connector }} is not running" }
      - alert: SourceRowsSetAside
        expr: max by (connector) (deltaflow_source_refused_rows) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.connector }} has set rows aside, which no view has" }
      - alert: ViewSkipsRows
        expr: max by (view) (deltaflow_view_skipped_rows) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.view }} is computed without rows that cause errors" }
      - alert: SinkLacksRows
        expr: max by (connector) (deltaflow_sink_lacks_rows) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.connector }} has gone on without some of its view's rows" }
      - alert: WorkerSaturated
        expr: max by (node) (rate(deltaflow_worker_busy_seconds_total[2m])) > 0.85
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.node }} has no time to spare" }
      - alert: CheckpointOld
        expr: max by (node) (deltaflow_checkpoint_age_seconds) > 600 < +Inf
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.node }} would replay over ten minutes if it restarted" }
      - alert: CheckpointMissing
        expr: max by (node) (deltaflow_checkpoint_age_seconds) == +Inf
        for: 5m # A replaced worker with 9 GB of state took two minutes to save its first checkpoint.
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.node }} has no checkpoint to restart from" }
      - alert: CompactionBehind
        expr: max(deltaflow_snapshot_lag_seconds) > 120
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "The log's compaction is over two minutes behind" }
      - alert: BackupBehind
        expr: max(deltaflow_backup_lag_seconds) > 5
        for: 30s
        labels: { severity: warning }
        annotations: { summary: "The continuous backup is over five seconds behind" }
      - alert: BackupFailing
        expr: max(deltaflow_backup_failing) > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "The place of the continuous backup refuses requests or is slow" }
      - alert: SinkBehind
        expr: max by (connector) (deltaflow_sink_lag_seconds) > 60
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.connector }} is over a minute behind" }
      - alert: DiskFilling
        expr: min by (node) (deltaflow_disk_free_bytes / deltaflow_disk_size_bytes) < 0.1
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.node }} has less than a tenth of its disk free" }
      - alert: CertificateExpiring
        expr: min by (node) (deltaflow_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: { severity: warning }
        annotations: { summary: "A certificate of {{ $labels.node }} expires within two weeks" }
      - alert: AccessRefused
        expr: sum(rate(deltaflow_refusals_total[1m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Tokens or rights have been refused more than once a second for five minutes" }
