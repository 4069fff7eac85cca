# For `promtool test rules`. The first case has a second cluster that keeps running. In the second, no node has ever answered.
rule_files: [../../../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'arimadb_leader{job="stopped", instance="c0"}', values: 1 1 stale}
      - {series: 'up{job="stopped", instance="c0"}', values: 1 1 0+0x10}
      - {series: 'arimadb_leader{job="running", instance="c0"}', values: 1+0x12}
      - {series: 'up{job="running", instance="c0"}', values: 1+0x12}
      - {series: 'arimadb_leader{job="running", instance="c1"}', values: 0 0 stale}
      - {series: 'up{job="running", instance="c1"}', values: 1 1 0+0x10}
    alert_rule_test:
      - {eval_time: 1m, alertname: ArimadbCoordinatorsDown, exp_alerts: []}
      - eval_time: 10m
        alertname: ArimadbCoordinatorsDown
        exp_alerts:
          - exp_labels: {job: stopped, severity: critical}
            exp_annotations: {summary: No coordinator answers. Start a majority of them.}
  - interval: 1m
    input_series:
      - {series: 'up{job="stopped", instance="c0"}', values: 0+0x12}
    alert_rule_test:
      - eval_time: 10m
        alertname: ArimadbCoordinatorsDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: No coordinator answers. Start a majority of them.}
