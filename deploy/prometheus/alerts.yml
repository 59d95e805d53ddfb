# Every monitor shows the cluster's counts, so these rules take the largest and never a sum.
# Each cluster is one job, and every rule keeps the jobs apart.
groups:
  - name: causeline
    rules:
      # A monitor that is cut off or removed shows the cluster as it last knew it. Alerts on the
      # cluster's state leave it out, as long as there is a better one to ask.
      - record: causeline:out_of_touch
        expr: causeline_ready == 0 and on (job) causeline_ready == 1

      # The counts of a monitor that catches up rise for old news. These have had no need to.
      - record: causeline:long_in_touch
        expr: |
          causeline_ready == 1 and causeline_ready offset 5m == 1
            unless on (job, instance) last_over_time(causeline:out_of_touch[5m])

      - record: causeline:suspects_as_shadow
        expr: |
          max by (job, rule) (causeline_suspects_total and on (job, instance, rule) causeline_rule_info{shadow="true"})

      # The jobs that are clusters. One whose monitors are all dead shows none of their metrics, so
      # it is remembered for as long as it has targets, and at least for a day.
      - record: causeline:cluster
        expr: |
          group by (job) (last_over_time(causeline_ready[1d]))
            or (group by (job) (last_over_time(causeline:cluster[1d])) and on (job) up)

      # Alerts on a rule are joined with this, which adds its labels and leaves out shadow rules.
      # Add your own labels' names. The second line is for a monitor that states no labels.
      - record: causeline:alerting_rule
        expr: |
          (group by (job, rule, set, team, severity, runbook) (causeline_rule_info unless on (job, instance) causeline:out_of_touch)
            or on (job, rule) group by (job, rule) ({__name__=~"causeline_.+", rule!=""}))
            unless on (job, rule) (causeline_rule_info{shadow="true"} unless on (job, instance) causeline:out_of_touch)

      # Where alerts link to: the address from `causeline links set page`, or else a ready monitor's.
      - record: causeline:page
        expr: group by (job, url) (causeline_page unless on (job, instance) causeline:out_of_touch)

      # increase() misses a count that rose before its first scrape, or while no scrape succeeded.
      # A restore takes the counts back, and then only their ages tell what is new.
      - alert: CauselineViolation
        expr: |
          max by (job, rule) ((max by (job, rule, assumes) (increase(causeline_reported_total{assumes=~"nothing|little"}[5m]) and on (job, instance) causeline:long_in_touch)
              or max by (job, rule, assumes) (increase(causeline_reported_total{assumes=~"nothing|little"}[5m]))) > 0
              unless min by (job, rule, assumes) (causeline_reported_age_seconds{assumes=~"nothing|little"}) > 360
            or min by (job, rule, assumes) (causeline_reported_age_seconds{assumes=~"nothing|little"} unless on (job, instance) causeline_ready == 0) < 300
            or max by (job, rule, assumes) (causeline_reported_total{assumes=~"nothing|little"})
              > (max by (job, rule, assumes) (last_over_time(causeline_reported_total{assumes=~"nothing|little"}[1d] offset 5m)) or 0 * max by (job, rule, assumes) (causeline_reported_total{assumes=~"nothing|little"})))
            * on (job, rule) group_right () causeline:alerting_rule
        labels: {severity: '{{ or $labels.severity "page" }}'}
        annotations:
          summary: "Rule {{ $labels.rule }} was broken. See: causeline reports --rule {{ $labels.rule }}"
          link: '{{ with printf "causeline:page{job=%q}" $labels.job | query }}{{ . | first | label "url" }}#/alerted?rule={{ $labels.rule | urlquery }}{{ end }}'

      - alert: CauselineAssumedViolation
        expr: |
          ((max by (job, rule) (increase(causeline_reported_total{assumes="something"}[5m]) and on (job, instance) causeline:long_in_touch)
              or max by (job, rule) (increase(causeline_reported_total{assumes="something"}[5m]))) > 0
              unless min by (job, rule) (causeline_reported_age_seconds{assumes="something"}) > 360
            or min by (job, rule) (causeline_reported_age_seconds{assumes="something"} unless on (job, instance) causeline_ready == 0) < 300
            or max by (job, rule) (causeline_reported_total{assumes="something"})
              > (max by (job, rule) (last_over_time(causeline_reported_total{assumes="something"}[1d] offset 5m)) or 0 * max by (job, rule) (causeline_reported_total{assumes="something"})))
            * on (job, rule) group_right () causeline:alerting_rule
        labels: {severity: warning}
        annotations:
          summary: "Rule {{ $labels.rule }} was broken, if the report's assumptions are true. See: causeline reports --rule {{ $labels.rule }}"
          link: '{{ with printf "causeline:page{job=%q}" $labels.job | query }}{{ . | first | label "url" }}#/alerted?rule={{ $labels.rule | urlquery }}&assumed=true{{ end }}'

      - alert: CauselineSuspect
        expr: |
          ((max by (job, rule) (increase(causeline_suspects_total[5m]) and on (job, instance) causeline:long_in_touch)
              or max by (job, rule) (increase(causeline_suspects_total[5m]))) > 0
              unless min by (job, rule) (causeline_suspects_age_seconds) > 360
            or min by (job, rule) (causeline_suspects_age_seconds unless on (job, instance) causeline_ready == 0) < 300
            or max by (job, rule) (causeline_suspects_total)
              > (max by (job, rule) (last_over_time(causeline_suspects_total[1d] offset 5m)) or 0 * max by (job, rule) (causeline_suspects_total)))
            * on (job, rule) group_right () causeline:alerting_rule
            unless on (job, rule) max by (job, rule) (causeline_suspects_total) == last_over_time(causeline:suspects_as_shadow[6m])
        labels: {severity: warning}
        annotations:
          summary: "Rule {{ $labels.rule }} looks broken, but records are missing. See: causeline suspects --rule {{ $labels.rule }}"
          link: '{{ with printf "causeline:page{job=%q}" $labels.job | query }}{{ . | first | label "url" }}#/suspects?rule={{ $labels.rule | urlquery }}{{ end }}'

      # In the next three cases checkedThrough stays current, and no gap need be open.
      - alert: CauselineNoAgent
        expr: max by (job) (causeline_nodes{state="live"} unless on (job, instance) causeline:out_of_touch) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No application is connected, so nothing is checked. See the agent's standard error."

      - alert: CauselineSwitchedOff
        expr: max by (job) (causeline_switches_off unless on (job, instance) causeline:out_of_touch) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A rule, a node or the fleet is switched off. See: causeline status"

      - alert: CauselineNoRules
        expr: max by (job) (causeline_ready) == 1 unless on (job) (causeline_triggers_total unless on (job, instance) causeline:out_of_touch)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "No rule is installed. See: causeline rules apply --help"

      # Widen the hour for a rule whose trigger is rare.
      - alert: CauselineRuleIdle
        expr: |
          ((max by (job, rule) (causeline_rule_triggered unless on (job, instance) causeline:out_of_touch) == 0
            or (max by (job, rule) (changes(causeline_triggers_total[1h]) unless on (job, instance) causeline:out_of_touch) == 0
              and on (job, rule) causeline_triggers_total and on (job, rule) causeline_triggers_total offset 1h))
            unless on (job, rule) (causeline_rule_says_never == 1 unless on (job, instance) causeline:out_of_touch))
            * on (job, rule) group_right () causeline:alerting_rule
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Nothing triggers rule {{ $labels.rule }}. Was a class renamed? See: causeline status"

      - alert: CauselinePatternNeverMatched
        expr: |
          (max by (job, rule) (causeline_rule_unmatched_patterns unless on (job, instance) causeline:out_of_touch) > 0
            and on (job, rule) (causeline_verdicts_total{verdict="violated"} > 0 unless on (job, instance) causeline:out_of_touch)
            unless on (job, rule) (causeline_rule_says_never == 1 unless on (job, instance) causeline:out_of_touch))
            * on (job, rule) group_right () causeline:alerting_rule
        labels: {severity: warning}
        annotations:
          summary: "Rule {{ $labels.rule }} is reported, but a pattern of it has never matched. Is it misspelt? See: causeline status"

      - alert: CauselineOldOpenMatch
        expr: |
          (min by (job, rule) (causeline_oldest_open_match_seconds unless on (job, instance) causeline:out_of_touch) > 3600)
            * on (job, rule) group_right () causeline:alerting_rule
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A trigger of {{ $labels.rule }} has waited over an hour for its verdict. Give the rule a time window."

      # Monitors that check nothing still hold the lag under 10 s, with gaps.
      - alert: CauselineNotChecking
        expr: >
          (min by (job) (causeline_checked_lag_seconds unless on (job, instance) causeline:out_of_touch) > 4
          unless max by (job) (causeline_monitor_work_lag_seconds) < 3)
          or (causeline:cluster unless on (job) causeline_ready == 1) or absent(causeline:cluster)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Violations are not being reported in time. See: causeline status"

      - alert: CauselineOverloaded
        expr: >-
          max by (job) (min_over_time(causeline_monitor_work_lag_seconds[1m])) > 7.5
          or max by (job) (increase(causeline_monitor_skips_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The monitors cannot keep pace, so reports come late or not at all. See: causeline gaps"

      - alert: CauselineOpenGap
        expr: max by (job) (causeline_open_gaps unless on (job, instance) causeline:out_of_touch) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Some triggers are going unchecked. See: causeline gaps --open"

      - alert: CauselineManyUnchecked
        expr: |
          (max by (job, rule) (rate(causeline_verdicts_total{verdict="unchecked"}[5m]))
            / max by (job, rule) (rate(causeline_triggers_total[5m])) > 0.01)
            * on (job, rule) group_right () causeline:alerting_rule
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the triggers of {{ $labels.rule }} are unchecked. See: causeline gaps"

      - alert: CauselineMonitorDown
        expr: max by (job) (causeline_monitors_up unless on (job, instance) causeline:out_of_touch) < max by (job) (causeline_monitors unless on (job, instance) causeline:out_of_touch)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A monitor is down. See: causeline status"

      - alert: CauselineRuleError
        expr: |
          (max by (job, rule) (causeline_rule_errors unless on (job, instance) causeline:out_of_touch) > 0)
            * on (job, rule) group_right () causeline:alerting_rule
        labels: {severity: warning}
        annotations:
          summary: "Rule {{ $labels.rule }} does not fit the running application. See: causeline status"

      - alert: CauselineWebhookStuck
        expr: max by (job) (causeline_webhook_failing) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A webhook is not accepting its calls. See the leader's log."

      - alert: CauselineWebhookGaveUp
        expr: max by (job) (increase(causeline_webhook_given_up_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A webhook missed a report or gap. It was deleted first, or is refused and offered again; the leader's log has a refused one's id."

      - alert: CauselineDiskLow
        expr: causeline_monitor_disk_free_bytes < 5 * 2^30
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 5 GiB of free disk. See: causeline reports delete --help"

      - alert: CauselineCertificateExpiring
        expr: causeline_monitor_certificate_seconds_left < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days."

      - alert: CauselineAgentCertificateExpiring
        expr: min by (job) (causeline_monitor_agent_certificate_seconds_left) < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A connected agent's certificate expires within 14 days."

      # The median ignores one machine whose own clock is wrong.
      - alert: CauselineClockAdrift
        expr: abs(quantile by (job) (0.5, causeline_wall_clock_distance_seconds)) > 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Cluster time, which dates the reports, is over 5 s from the wall clock. See: causeline status"
