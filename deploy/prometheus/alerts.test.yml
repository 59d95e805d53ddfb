# Run with: promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: one violation pages once, however many monitors count it
    interval: 15s
    input_series:
      - {series: 'causeline_verdicts_total{instance="a", rule="paid", verdict="violated"}', values: "0x8 1x8"}
      - {series: 'causeline_verdicts_total{instance="b", rule="paid", verdict="violated"}', values: "0x8 1x8"}
    alert_rule_test:
      - {eval_time: 1m, alertname: CauselineViolation, exp_alerts: []}
      - eval_time: 3m
        alertname: CauselineViolation
        exp_alerts:
          - exp_labels: {rule: paid, severity: page}
            exp_annotations: {summary: "Rule paid was broken. See: causeline reports --rule paid"}

  - name: silence from every monitor is not health
    interval: 15s
    input_series:
      - {series: 'causeline_ready{instance="a"}', values: "1x8 stale"}
      - {series: 'causeline_checked_lag_seconds{instance="a"}', values: "1x8 stale"}
    alert_rule_test:
      - {eval_time: 2m, alertname: CauselineNotChecking, exp_alerts: []}
      - eval_time: 4m
        alertname: CauselineNotChecking
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Violations are not being reported in time. See: causeline status"}

  - name: a new rule that is broken before its first scrape pages too
    interval: 15s
    input_series:
      - {series: 'causeline_verdicts_total{instance="a", rule="paid", verdict="violated"}', values: "_x8 1x40"}
    alert_rule_test:
      - eval_time: 3m
        alertname: CauselineViolation
        exp_alerts:
          - exp_labels: {rule: paid, severity: page}
            exp_annotations: {summary: "Rule paid was broken. See: causeline reports --rule paid"}
      - {eval_time: 9m, alertname: CauselineViolation, exp_alerts: []}

  - name: a lag that only gaps hold under 10 s is not health
    interval: 15s
    input_series:
      - {series: 'causeline_ready{instance="a"}', values: "1x16"}
      - {series: 'causeline_checked_lag_seconds{instance="a"}', values: "1x8 7x8"}
    alert_rule_test:
      - {eval_time: 2m, alertname: CauselineNotChecking, exp_alerts: []}
      - eval_time: 4m
        alertname: CauselineNotChecking
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Violations are not being reported in time. See: causeline status"}

  - name: a skip or a shed partition warns
    interval: 15s
    input_series:
      - {series: 'causeline_monitor_skips_total{instance="a"}', values: "0x8 1x60"}
      - {series: 'causeline_monitor_partitions_shed{instance="a"}', values: "0x40 3 0x20"}
    alert_rule_test:
      - {eval_time: 1m, alertname: CauselineOverloaded, exp_alerts: []}
      - eval_time: 3m
        alertname: CauselineOverloaded
        exp_alerts: &overloaded
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The monitors are giving up checking to keep pace. See: causeline gaps"}
      - {eval_time: 9m, alertname: CauselineOverloaded, exp_alerts: []}
      - {eval_time: 12m, alertname: CauselineOverloaded, exp_alerts: *overloaded}
