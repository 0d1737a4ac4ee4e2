# Each alert fires when it should, and not before: promtool test rules examples/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: All is well for ten minutes, and then everything goes wrong
    interval: 15s
    input_series:
      - { series: 'up{job="deltaflow", instance="a"}', values: 1x40 0x60 }
      - { series: 'deltaflow_commit_time_milliseconds{instance="b"}', values: 0+15000x40 600000x60 }
      - { series: 'deltaflow_slowest_view_lag_seconds{instance="b"}', values: 0.2x20 3 0.2x18 3x60 }
      - { series: 'deltaflow_view_broken{view="takings"}', values: _x20 1 stale _x19 1x60 }
      - { series: 'deltaflow_view_suspended{view="pairs"}', values: _x41 1x60 }
      - { series: 'deltaflow_view_stopped{view="busy"}', values: 0x40 1x60 }
      - { series: 'deltaflow_node_in_order{node="store-1", instance="b"}', values: 1x20 0x3 1x15 0x60 }
      - { series: deltaflow_batches_deferred_total, values: 0x9 5x30 10+5x60 }
      - { series: deltaflow_rows_accepted_total, values: 0+1000x100 }
      - { series: deltaflow_rows_refused_total, values: 0+1x40 140+100x60 }
      - { series: 'deltaflow_worker_busy_seconds_total{node="worker-0", worker="0"}', values: 0+5x40 214+14x60 }
      - { series: 'deltaflow_checkpoint_age_seconds{node="worker-0"}', values: 5x40 20+15x60 }
      - { series: 'deltaflow_checkpoint_age_seconds{node="worker-1"}', values: Inf Inf 5x38 Inf+0x60 }
      - { series: deltaflow_snapshot_lag_seconds, values: 8x40 23+15x60 }
      - { series: deltaflow_backup_lag_seconds, values: 0.3x20 9 0.3x18 15+15x60 }
      - { series: deltaflow_backup_failing, values: 0x20 1 0x18 1x60 }
      - { series: 'deltaflow_connector_stalled{connector="feed"}', values: 0x20 1 0x18 1x60 }
      - { series: 'deltaflow_source_refused_rows{connector="erp"}', values: 0x40 1x60 }
      - { series: 'deltaflow_view_skipped_rows{view="weights"}', values: 0x40 1x60 }
      - { series: 'deltaflow_sink_lacks_rows{connector="keep"}', values: 0x40 1x60 }
    promql_expr_test:
      - expr: max_over_time(ALERTS{alertstate="firing"}[10m])
        eval_time: 10m
        exp_samples: []
    alert_rule_test:
      - alertname: GatewayDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning, job: deltaflow, instance: a }
            exp_annotations: { summary: "a doesn't answer" }
      - alertname: LogStalled
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "The log has stood still for half of the last minute" }
      - alertname: AnswersLate
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: critical, instance: b }
            exp_annotations: { summary: "A view is 3 s behind on b" }
      - alertname: ViewBroken
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: critical, view: takings }
            exp_annotations: { summary: "takings cannot be read, because a row causes an error in it" }
      - alertname: ViewSuspended
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: critical, view: pairs }
            exp_annotations: { summary: "pairs is suspended" }
      - alertname: ViewStopped
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: critical, view: busy }
            exp_annotations: { summary: "busy has stopped" }
      - alertname: NodeBehind
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: warning, node: store-1 }
            exp_annotations: { summary: "store-1 is down or catching up, so the cluster may not survive losing another" }
      - alertname: InputDeferred
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "Input has been turned away with 429 for five minutes" }
      - alertname: RowsRefused
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "Over 1% of rows are refused" }
      - alertname: WorkerSaturated
        eval_time: 23m
        exp_alerts:
          - exp_labels: { severity: warning, node: worker-0 }
            exp_annotations: { summary: "worker-0 has no time to spare" }
      - alertname: CheckpointOld
        eval_time: 21m
        exp_alerts:
          - exp_labels: { severity: warning, node: worker-0 }
            exp_annotations: { summary: "worker-0 would replay over ten minutes if it restarted" }
      - alertname: CompactionBehind
        eval_time: 14m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "The log's compaction is over two minutes behind" }
      - alertname: BackupBehind
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "The continuous backup is over five seconds behind" }
      - alertname: BackupFailing
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "The place of the continuous backup refuses requests or is slow" }
      - alertname: CheckpointMissing
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, node: worker-1 }
            exp_annotations: { summary: "worker-1 has no checkpoint to restart from" }
      - alertname: SourceRowsSetAside
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning, connector: erp }
            exp_annotations: { summary: "erp has set rows aside, which no view has" }
      - alertname: ViewSkipsRows
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning, view: weights }
            exp_annotations: { summary: "weights is computed without rows that cause errors" }
      - alertname: SinkLacksRows
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning, connector: keep }
            exp_annotations: { summary: "keep has gone on without some of its view's rows" }
      - alertname: ConnectorStalled
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning, connector: feed }
            exp_annotations: { summary: "feed is not running" }
  - name: One clock jumps ahead, and another gateway loses touch with the log
    interval: 15s
    input_series:
      - { series: 'deltaflow_commit_time_milliseconds{instance="a"}', values: 0+15000x40 }
      - { series: 'deltaflow_clock_ahead_seconds{instance="a"}', values: 0x20 86400x20 }
      - { series: 'deltaflow_commit_time_milliseconds{instance="b"}', values: 0+15000x20 300000x20 }
      - { series: 'deltaflow_clock_ahead_seconds{instance="b"}', values: 0x20 15+15x20 }
    alert_rule_test:
      - alertname: ClockAhead
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "The clock of a is ahead of commit time" }
  - name: After five minutes a sink sticks, a disk fills, a certificate nears its end, and someone guesses tokens
    interval: 15s
    input_series:
      - { series: 'deltaflow_sink_lag_seconds{connector="boards"}', values: 1x20 16+15x40 }
      - { series: 'deltaflow_disk_size_bytes{node="store-1"}', values: 100x61 }
      - { series: 'deltaflow_disk_free_bytes{node="store-1"}', values: 50x20 5x40 }
      - { series: 'deltaflow_certificate_expiry_timestamp_seconds{node="store-1"}', values: 1209900x61 }
      - { series: deltaflow_refusals_total, values: 0+1x20 100+100x40 }
    alert_rule_test:
      - alertname: SinkBehind
        eval_time: 4m
      - alertname: SinkBehind
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, connector: boards }
            exp_annotations: { summary: "boards is over a minute behind" }
      - alertname: DiskFilling
        eval_time: 4m
      - alertname: DiskFilling
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, node: store-1 }
            exp_annotations: { summary: "store-1 has less than a tenth of its disk free" }
      - alertname: CertificateExpiring
        eval_time: 4m
      - alertname: CertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, node: store-1 }
            exp_annotations: { summary: "A certificate of store-1 expires within two weeks" }
      - alertname: AccessRefused
        eval_time: 4m
      - alertname: AccessRefused
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "Tokens or rights have been refused more than once a second for five minutes" }
