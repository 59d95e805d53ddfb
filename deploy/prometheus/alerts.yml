# Every monitor shows the cluster's counts, so these rules take the largest and never a sum.
groups:
  - name: causeline
    rules:
      # increase() does not see a count that is above 0 in its first scrape.
      - alert: CauselineViolation
        expr: |
          max by (rule) (increase(causeline_verdicts_total{verdict="violated"}[5m])) > 0
            or (max by (rule) (causeline_verdicts_total{verdict="violated"}) > 0
              unless on (rule) causeline_verdicts_total offset 5m)
        labels: {severity: page}
        annotations:
          summary: "Rule {{ $labels.rule }} was broken. See: causeline reports --rule {{ $labels.rule }}"

      # Monitors that check nothing still hold the lag under 10 s, with gaps.
      - alert: CauselineNotChecking
        expr: min(causeline_checked_lag_seconds) > 5 or absent(causeline_ready == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Violations are not being reported in time. See: causeline status"

      # What is skipped or shed need not show as an open gap, or among the unchecked triggers.
      - alert: CauselineOverloaded
        expr: |
          max(increase(causeline_monitor_skips_total[5m])) > 0
            or max(max_over_time(causeline_monitor_partitions_shed[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The monitors are giving up checking to keep pace. See: causeline gaps"

      - alert: CauselineOpenGap
        expr: max(causeline_open_gaps) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Some triggers are going unchecked. See: causeline gaps --open"

      - alert: CauselineManyUnchecked
        expr: |
          max by (rule) (rate(causeline_verdicts_total{verdict="unchecked"}[5m]))
            / max by (rule) (rate(causeline_triggers_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the triggers of {{ $labels.rule }} are unchecked. See: causeline gaps"

      - alert: CauselineMonitorDown
        expr: max(causeline_monitors_up) < max(causeline_monitors)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A monitor is down. See: causeline status"

      - alert: CauselineRuleError
        expr: max by (rule) (causeline_rule_errors) > 0
        labels: {severity: warning}
        annotations:
          summary: "Rule {{ $labels.rule }} does not fit the running application. See: causeline status"

      - alert: CauselineWebhookStuck
        expr: max(causeline_webhook_failing) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A webhook is not accepting its calls. See the leader's log."
