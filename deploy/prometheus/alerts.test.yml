# Run with: promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: one violation pages once, however many monitors count it
    interval: 15s
    input_series:
      - {series: 'causeline_reported_total{instance="a", rule="paid", assumes="nothing"}', values: "0x8 1x8"}
      - {series: 'causeline_reported_total{instance="b", rule="paid", assumes="nothing"}', values: "0x8 1x8"}
    alert_rule_test:
      - {eval_time: 1m, alertname: CauselineViolation, exp_alerts: []}
      - eval_time: 3m
        alertname: CauselineViolation
        exp_alerts:
          - exp_labels: {rule: paid, severity: page}
            exp_annotations: {summary: "Rule paid was broken. See: causeline reports --rule paid", link: ""}

  - name: a report that assumes little pages too, beside a larger count of others
    interval: 15s
    input_series:
      - {series: 'causeline_reported_total{instance="a", rule="paid", assumes="nothing"}', values: "9x80"}
      - {series: 'causeline_reported_total{instance="a", rule="paid", assumes="little"}', values: "0x60 1x20"}
    alert_rule_test:
      - {eval_time: 14m, alertname: CauselineViolation, exp_alerts: []}
      - eval_time: 16m
        alertname: CauselineViolation
        exp_alerts:
          - exp_labels: {rule: paid, severity: page}
            exp_annotations: {summary: "Rule paid was broken. See: causeline reports --rule paid", link: ""}

  - name: a monitor that catches up repeats no page
    interval: 1m
    input_series:
      - {series: 'causeline_ready{instance="a"}', values: "1x30"}
      - {series: 'causeline_ready{instance="b"}', values: "1 0x18 1x10"}
      - {series: 'causeline_reported_total{instance="a", rule="paid", assumes="nothing"}', values: "0x2 1x27"}
      - {series: 'causeline_reported_total{instance="b", rule="paid", assumes="nothing"}', values: "0x19 1x10"}
      - {series: 'causeline_reported_total{instance="a", rule="paid", assumes="something"}', values: "0x2 1x27"}
      - {series: 'causeline_reported_total{instance="b", rule="paid", assumes="something"}', values: "0x19 1x10"}
      - {series: 'causeline_suspects_total{instance="a", rule="paid"}', values: "0x2 1x27"}
      - {series: 'causeline_suspects_total{instance="b", rule="paid"}', values: "0x19 1x10"}
    alert_rule_test:
      - {eval_time: 22m, alertname: CauselineViolation, exp_alerts: []}
      - {eval_time: 22m, alertname: CauselineAssumedViolation, exp_alerts: []}
      - {eval_time: 22m, alertname: CauselineSuspect, exp_alerts: []}

  - name: a violation pages after a restore, though each monitor has been out of touch
    interval: 1m
    input_series:
      - {series: 'causeline_ready{instance="a"}', values: "1x9 0 1 1 1"}
      - {series: 'causeline_ready{instance="b"}', values: "1x9 1 0 1 1"}
      - {series: 'causeline_reported_total{instance="a", rule="paid", assumes="nothing"}', values: "9x9 0 0 0 1"}
    alert_rule_test:
      - eval_time: 13m
        alertname: CauselineViolation
        exp_alerts:
          - exp_labels: {rule: paid, severity: page}
            exp_annotations: {summary: "Rule paid was broken. See: causeline reports --rule paid", link: ""}

  - name: a restore that lowers the counts pages nobody
    interval: 1m
    input_series:
      - {series: 'causeline_reported_total{instance="a", rule="paid", assumes="nothing"}', values: "9x9 _ _ 5x9"}
      - {series: 'causeline_reported_age_seconds{instance="a", rule="paid", assumes="nothing"}', values: "600+60x9 _ _ 9000+60x9"}
      - {series: 'causeline_reported_total{instance="a", rule="paid", assumes="something"}', values: "9x9 _ _ 5x9"}
      - {series: 'causeline_reported_age_seconds{instance="a", rule="paid", assumes="something"}', values: "600+60x9 _ _ 9000+60x9"}
      - {series: 'causeline_suspects_total{instance="a", rule="paid"}', values: "9x9 _ _ 5x9"}
      - {series: 'causeline_suspects_age_seconds{instance="a", rule="paid"}', values: "600+60x9 _ _ 9000+60x9"}
    alert_rule_test:
      - {eval_time: 13m, alertname: CauselineViolation, exp_alerts: []}
      - {eval_time: 13m, alertname: CauselineAssumedViolation, exp_alerts: []}
      - {eval_time: 13m, alertname: CauselineSuspect, exp_alerts: []}

  - name: a report between a restore and the next scrape pages, though the count is as before
    interval: 1m
    input_series:
      - {series: 'causeline_reported_total{instance="a", rule="paid", assumes="nothing"}', values: "9x9 _ _ 9x9"}
      - {series: 'causeline_reported_age_seconds{instance="a", rule="paid", assumes="nothing"}', values: "600+60x9 _ _ 10+60x9"}
    alert_rule_test:
      - eval_time: 13m
        alertname: CauselineViolation
        exp_alerts:
          - exp_labels: {rule: paid, severity: page}
            exp_annotations: {summary: "Rule paid was broken. See: causeline reports --rule paid", link: ""}
      - {eval_time: 18m, alertname: CauselineViolation, exp_alerts: []}

  - name: a promoted rule alerts only for the suspects that it has had since
    interval: 1m
    input_series:
      - {series: 'causeline_rule_info{instance="a", rule="new", set="docks", shadow="true"}', values: "1x3 stale"}
      - {series: 'causeline_rule_info{instance="a", rule="new", set="docks", shadow="false"}', values: "_x4 1x5"}
      - {series: 'causeline_suspects_total{instance="a", rule="new"}', values: "0 0 1 1 1 1 2 2"}
    alert_rule_test:
      - {eval_time: 5m, alertname: CauselineSuspect, exp_alerts: []}
      - eval_time: 6m
        alertname: CauselineSuspect
        exp_alerts:
          - exp_labels: {rule: new, set: docks, severity: warning}
            exp_annotations: {summary: "Rule new looks broken, but records are missing. See: causeline suspects --rule new", link: ""}

  - name: a rule's labels reach its alert, and a shadow rule has no alert
    interval: 15s
    input_series:
      - {series: 'causeline_rule_info{instance="a", rule="cleared", set="docks", shadow="false", team="docks", severity="ticket", runbook="https://wiki.example/cleared"}', values: "1x16"}
      - {series: 'causeline_rule_info{instance="b", rule="cleared", set="docks", shadow="true"}', values: "1x16"}
      - {series: 'causeline_ready{instance="a"}', values: "1x16"}
      - {series: 'causeline_ready{instance="b"}', values: "0x16"}
      - {series: 'causeline_reported_total{instance="a", rule="cleared", assumes="nothing"}', values: "0x8 1x8"}
      - {series: 'causeline_rule_info{instance="a", rule="new", set="docks", shadow="true"}', values: "1x16"}
      - {series: 'causeline_suspects_total{instance="a", rule="new"}', values: "0x8 1x8"}
      - {series: 'causeline_rule_errors{instance="a", rule="new"}', values: "1x16"}
    alert_rule_test:
      - eval_time: 3m
        alertname: CauselineViolation
        exp_alerts:
          - exp_labels: {rule: cleared, set: docks, team: docks, severity: ticket, runbook: "https://wiki.example/cleared"}
            exp_annotations: {summary: "Rule cleared was broken. See: causeline reports --rule cleared", link: ""}
      - {eval_time: 3m, alertname: CauselineSuspect, exp_alerts: []}
      - {eval_time: 3m, alertname: CauselineRuleError, exp_alerts: []}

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
      - {series: 'causeline_reported_total{instance="a", rule="paid", assumes="nothing"}', values: "_x8 1x40"}
    alert_rule_test:
      - eval_time: 3m
        alertname: CauselineViolation
        exp_alerts:
          - exp_labels: {rule: paid, severity: page}
            exp_annotations: {summary: "Rule paid was broken. See: causeline reports --rule paid", link: ""}
      - {eval_time: 9m, alertname: CauselineViolation, exp_alerts: []}

  - name: a report pages though its trigger was counted as unchecked, and no scrape saw it come
    interval: 1m
    input_series:
      - {series: 'causeline_verdicts_total{rule="paid", verdict="violated"}', values: "0x40"}
      - {series: 'causeline_reported_total{rule="paid", assumes="nothing"}', values: "3x10 stale _x9 4x19"}
    alert_rule_test:
      - eval_time: 22m
        alertname: CauselineViolation
        exp_alerts:
          - exp_labels: {rule: paid, severity: page}
            exp_annotations: {summary: "Rule paid was broken. See: causeline reports --rule paid", link: ""}
      - {eval_time: 28m, alertname: CauselineViolation, exp_alerts: []}

  - name: failed scrapes do not page again for an old report
    interval: 1m
    input_series:
      - {series: 'causeline_reported_total{rule="paid", assumes="nothing"}', values: "3x10 stale _x2 3x19"}
    alert_rule_test:
      - {eval_time: 17m, alertname: CauselineViolation, exp_alerts: []}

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

  - name: waiting for slow handlers or nodes does not page
    interval: 15s
    input_series:
      - {series: 'causeline_ready{instance="a"}', values: "1x16"}
      - {series: 'causeline_checked_lag_seconds{instance="a"}', values: "6x16"}
      - {series: 'causeline_monitor_work_lag_seconds{instance="a"}', values: "1x16"}
    alert_rule_test:
      - {eval_time: 4m, alertname: CauselineNotChecking, exp_alerts: []}

  - name: a backlog that lasts a minute warns
    interval: 15s
    input_series:
      - {series: 'causeline_monitor_work_lag_seconds{instance="a"}', values: "1x4 20x1 1x4 20x8 1x8"}
    alert_rule_test:
      - {eval_time: 90s, alertname: CauselineOverloaded, exp_alerts: []}
      - eval_time: 270s
        alertname: CauselineOverloaded
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The monitors cannot keep pace, so reports come late or not at all. See: causeline gaps"}
      - {eval_time: 6m, alertname: CauselineOverloaded, exp_alerts: []}

  - name: a skip warns
    interval: 15s
    input_series:
      - {series: 'causeline_monitor_skips_total{instance="a"}', values: "0x8 1x60"}
    alert_rule_test:
      - {eval_time: 1m, alertname: CauselineOverloaded, exp_alerts: []}
      - eval_time: 3m
        alertname: CauselineOverloaded
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The monitors cannot keep pace, so reports come late or not at all. See: causeline gaps"}
      - {eval_time: 9m, alertname: CauselineOverloaded, exp_alerts: []}

  - name: a violation that rests on an assumption warns, and a plain one after it pages
    interval: 1m
    input_series:
      - {series: 'causeline_reported_total{rule="paid", assumes="nothing"}', values: "0x19 1x9"}
      - {series: 'causeline_reported_total{rule="paid", assumes="something"}', values: "0x9 1x19"}
    alert_rule_test:
      - {eval_time: 12m, alertname: CauselineViolation, exp_alerts: []}
      - eval_time: 12m
        alertname: CauselineAssumedViolation
        exp_alerts:
          - exp_labels: {rule: paid, severity: warning}
            exp_annotations: {summary: "Rule paid was broken, if the report's assumptions are true. See: causeline reports --rule paid", link: ""}
      - eval_time: 22m
        alertname: CauselineViolation
        exp_alerts:
          - exp_labels: {rule: paid, severity: page}
            exp_annotations: {summary: "Rule paid was broken. See: causeline reports --rule paid", link: ""}
      - {eval_time: 22m, alertname: CauselineAssumedViolation, exp_alerts: []}

  - name: a new suspect warns, and an old one does not
    interval: 1m
    input_series:
      - {series: 'causeline_verdicts_total{rule="paid", verdict="unchecked"}', values: "4x10 5x10"}
      - {series: 'causeline_suspects_total{rule="paid"}', values: "2x10 3x10"}
    alert_rule_test:
      - {eval_time: 9m, alertname: CauselineSuspect, exp_alerts: []}
      - eval_time: 12m
        alertname: CauselineSuspect
        exp_alerts:
          - exp_labels: {rule: paid, severity: warning}
            exp_annotations: {summary: "Rule paid looks broken, but records are missing. See: causeline suspects --rule paid", link: ""}

  - name: no agent is not health
    interval: 1m
    input_series:
      - {series: 'causeline_nodes{state="live"}', values: "3x5 0x9"}
      - {series: 'causeline_nodes{state="exited"}', values: "0x5 3x9"}
    alert_rule_test:
      - {eval_time: 5m, alertname: CauselineNoAgent, exp_alerts: []}
      - eval_time: 9m
        alertname: CauselineNoAgent
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No application is connected, so nothing is checked. See the agent's standard error."}

  - name: a switch that is left off warns
    interval: 1m
    input_series:
      - {series: 'causeline_switches_off', values: "0 1 0x5 1x9"}
    alert_rule_test:
      - {eval_time: 2m, alertname: CauselineSwitchedOff, exp_alerts: []}
      - eval_time: 12m
        alertname: CauselineSwitchedOff
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A rule, a node or the fleet is switched off. See: causeline status"}

  - name: a cluster with no rules warns
    interval: 1m
    input_series:
      - {series: 'causeline_ready', values: "1x30"}
      - {series: 'causeline_triggers_total{rule="paid"}', values: "_x20 0x9"}
    alert_rule_test:
      - eval_time: 15m
        alertname: CauselineNoRules
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No rule is installed. See: causeline rules apply --help"}
      - {eval_time: 25m, alertname: CauselineNoRules, exp_alerts: []}

  - name: a rule that never triggers warns, and so does one that stops
    interval: 1m
    input_series:
      - {series: 'causeline_triggers_total{rule="paid"}', values: "0x20 7x100"}
      - {series: 'causeline_rule_triggered{rule="paid"}', values: "0x20 1x100"}
      - {series: 'causeline_rule_triggered{rule="lost"}', values: "0x120"}
      - {series: 'causeline_triggers_total{rule="busy"}', values: "1+1x120"}
      - {series: 'causeline_triggers_total{rule="lost"}', values: "0x120"}
      - {series: 'causeline_rule_says_never{rule="lost"}', values: "1x120"}
    alert_rule_test:
      - eval_time: 15m
        alertname: CauselineRuleIdle
        exp_alerts:
          - exp_labels: {rule: paid, severity: warning}
            exp_annotations: {summary: "Nothing triggers rule paid. Was a class renamed? See: causeline status"}
      - {eval_time: 50m, alertname: CauselineRuleIdle, exp_alerts: []}
      - eval_time: 100m
        alertname: CauselineRuleIdle
        exp_alerts:
          - exp_labels: {rule: paid, severity: warning}
            exp_annotations: {summary: "Nothing triggers rule paid. Was a class renamed? See: causeline status"}

  - name: reports for lack of a pattern that never matched are doubted
    interval: 1m
    input_series:
      - {series: 'causeline_verdicts_total{rule="paid", verdict="violated"}', values: "0x5 9x5"}
      - {series: 'causeline_rule_unmatched_patterns{rule="paid"}', values: "1x12"}
    alert_rule_test:
      - {eval_time: 3m, alertname: CauselinePatternNeverMatched, exp_alerts: []}
      - eval_time: 9m
        alertname: CauselinePatternNeverMatched
        exp_alerts:
          - exp_labels: {rule: paid, severity: warning}
            exp_annotations: {summary: "Rule paid is reported, but a pattern of it has never matched. Is it misspelt? See: causeline status"}

  - name: a match that stays open warns
    interval: 1m
    input_series:
      - {series: 'causeline_oldest_open_match_seconds{rule="paid"}', values: "0+60x80"}
    alert_rule_test:
      - {eval_time: 50m, alertname: CauselineOldOpenMatch, exp_alerts: []}
      - eval_time: 70m
        alertname: CauselineOldOpenMatch
        exp_alerts:
          - exp_labels: {rule: paid, severity: warning}
            exp_annotations: {summary: "A trigger of paid has waited over an hour for its verdict. Give the rule a time window."}

  - name: a report that a webhook gave up warns
    interval: 1m
    input_series:
      - {series: 'causeline_webhook_given_up_total', values: "0x5 1x5"}
    alert_rule_test:
      - {eval_time: 3m, alertname: CauselineWebhookGaveUp, exp_alerts: []}
      - eval_time: 9m
        alertname: CauselineWebhookGaveUp
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A webhook missed a report or gap. It was deleted first, or is refused and offered again; the leader's log has a refused one's id."}

  - name: a filling disk and expiring certificates warn
    interval: 1m
    input_series:
      - {series: 'causeline_monitor_disk_free_bytes{instance="a"}', values: "9000000000x5 4000000000x5"}
      - {series: 'causeline_monitor_certificate_seconds_left{instance="a"}', values: "1209900-60x12"}
      - {series: 'causeline_monitor_agent_certificate_seconds_left{instance="a"}', values: "1209900-60x12"}
    alert_rule_test:
      - {eval_time: 3m, alertname: CauselineDiskLow, exp_alerts: []}
      - eval_time: 9m
        alertname: CauselineDiskLow
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a has under 5 GiB of free disk. See: causeline reports delete --help"}
      - {eval_time: 3m, alertname: CauselineCertificateExpiring, exp_alerts: []}
      - eval_time: 9m
        alertname: CauselineCertificateExpiring
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The certificate of a expires within 14 days."}
      - {eval_time: 3m, alertname: CauselineAgentCertificateExpiring, exp_alerts: []}
      - eval_time: 9m
        alertname: CauselineAgentCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A connected agent's certificate expires within 14 days."}

  - name: cluster time that is off warns, and one machine's wrong clock does not
    interval: 1m
    input_series:
      - {series: 'causeline_wall_clock_distance_seconds{instance="a"}', values: "-900x12"}
      - {series: 'causeline_wall_clock_distance_seconds{instance="b"}', values: "0x5 -900x6"}
      - {series: 'causeline_wall_clock_distance_seconds{instance="c"}', values: "0x5 -900x6"}
    alert_rule_test:
      - {eval_time: 5m, alertname: CauselineClockAdrift, exp_alerts: []}
      - eval_time: 10m
        alertname: CauselineClockAdrift
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Cluster time, which dates the reports, is over 5 s from the wall clock. See: causeline status"}

  - name: a monitor that is out of touch silences nothing
    interval: 1m
    input_series:
      - {series: 'causeline_ready{instance="a"}', values: "1x20"}
      - {series: 'causeline_ready{instance="out"}', values: "0x20"}
      - {series: 'causeline_nodes{instance="a", state="live"}', values: "0x20"}
      - {series: 'causeline_nodes{instance="out", state="live"}', values: "1x20"}
      - {series: 'causeline_checked_lag_seconds{instance="a"}', values: "7x20"}
      - {series: 'causeline_checked_lag_seconds{instance="out"}', values: "0x20"}
      - {series: 'causeline_triggers_total{instance="out", rule="paid"}', values: "3x20"}
    promql_expr_test:
      - eval_time: 15m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="CauselineNoAgent"}', value: 1}
          - {labels: '{alertname="CauselineNoRules"}', value: 1}
          - {labels: '{alertname="CauselineNotChecking"}', value: 1}

  - name: nor does it keep anything firing
    interval: 1m
    input_series:
      - {series: 'causeline_ready{instance="a"}', values: "1x90"}
      - {series: 'causeline_ready{instance="out"}', values: "0x90"}
      - {series: 'causeline_triggers_total{instance="a", rule="busy"}', values: "1+1x90"}
      - {series: 'causeline_monitors{instance="a"}', values: "4x90"}
      - {series: 'causeline_monitors_up{instance="a"}', values: "4x90"}
      - {series: 'causeline_monitors{instance="out"}', values: "5x90"}
      - {series: 'causeline_switches_off{instance="out"}', values: "1x90"}
      - {series: 'causeline_open_gaps{instance="out"}', values: "1x90"}
      - {series: 'causeline_rule_errors{instance="out", rule="old"}', values: "1x90"}
      - {series: 'causeline_rule_triggered{instance="out", rule="new"}', values: "0x90"}
      - {series: 'causeline_triggers_total{instance="out", rule="old"}', values: "3x90"}
      - {series: 'causeline_verdicts_total{instance="out", rule="old", verdict="violated"}', values: "3x90"}
      - {series: 'causeline_rule_unmatched_patterns{instance="out", rule="old"}', values: "1x90"}
      - {series: 'causeline_oldest_open_match_seconds{instance="out", rule="old"}', values: "0+60x90"}
    promql_expr_test:
      - {eval_time: 85m, expr: ALERTS, exp_samples: []}

  - name: an election does not end an alert
    interval: 1m
    input_series:
      - {series: 'causeline_ready{instance="a"}', values: "1x5 0 1x5"}
      - {series: 'causeline_nodes{instance="a", state="live"}', values: "0x12"}
    promql_expr_test:
      - eval_time: 7m
        expr: count(ALERTS{alertname="CauselineNoAgent", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]

  - name: a healthy cluster with the same instances and rules hides nothing of another
    interval: 1m
    input_series:
      - {series: 'causeline_ready{job="live", instance="a"}', values: "1x20"}
      - {series: 'causeline_rule_info{job="live", instance="a", rule="paid", set="docks", shadow="false"}', values: "1x20"}
      - {series: 'causeline_reported_total{job="live", instance="a", rule="paid", assumes="nothing"}', values: "_x13 1x7"}
      - {series: 'causeline_nodes{job="live", instance="a", state="live"}', values: "0x20"}
      - {series: 'causeline_checked_lag_seconds{job="live", instance="a"}', values: "7x20"}
      - {series: 'causeline_monitors{job="live", instance="a"}', values: "5x20"}
      - {series: 'causeline_monitors_up{job="live", instance="a"}', values: "4x20"}
      - {series: 'causeline_oldest_open_match_seconds{job="live", instance="a", rule="paid"}', values: "4000x20"}
      - {series: 'causeline_ready{job="trial", instance="a"}', values: "0x20"}
      - {series: 'causeline_ready{job="trial", instance="b"}', values: "1x20"}
      - {series: 'causeline_rule_info{job="trial", instance="b", rule="paid", set="new", shadow="true"}', values: "1x20"}
      - {series: 'causeline_reported_total{job="trial", instance="b", rule="paid", assumes="nothing"}', values: "9x20"}
      - {series: 'causeline_triggers_total{job="trial", instance="b", rule="paid"}', values: "9x20"}
      - {series: 'causeline_nodes{job="trial", instance="b", state="live"}', values: "1x20"}
      - {series: 'causeline_checked_lag_seconds{job="trial", instance="b"}', values: "1x20"}
      - {series: 'causeline_monitor_work_lag_seconds{job="trial", instance="b"}', values: "1x20"}
      - {series: 'causeline_monitors{job="trial", instance="b"}', values: "5x20"}
      - {series: 'causeline_monitors_up{job="trial", instance="b"}', values: "5x20"}
      - {series: 'causeline_oldest_open_match_seconds{job="trial", instance="b", rule="paid"}', values: "1x20"}
    promql_expr_test:
      - eval_time: 15m
        expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{job="live", alertname="CauselineViolation"}', value: 1}
          - {labels: '{job="live", alertname="CauselineNoAgent"}', value: 1}
          - {labels: '{job="live", alertname="CauselineNoRules"}', value: 1}
          - {labels: '{job="live", alertname="CauselineNotChecking"}', value: 1}
          - {labels: '{job="live", alertname="CauselineMonitorDown"}', value: 1}
          - {labels: '{job="live", alertname="CauselineOldOpenMatch"}', value: 1}

  - name: a dead cluster pages while it is scraped, and for a day after its targets are gone
    interval: 1m
    input_series:
      - {series: 'causeline_ready{job="trial", instance="a"}', values: "1x1500"}
      - {series: 'causeline_ready{job="dead", instance="a"}', values: "1x3 stale"}
      - {series: 'up{job="dead", instance="a"}', values: "1x3 0x1500"}
      - {series: 'causeline_ready{job="deleted", instance="a"}', values: "1x3 stale"}
      - {series: 'up{job="database", instance="d"}', values: "0x1500"}
    promql_expr_test:
      - eval_time: 6m
        expr: count by (job) (ALERTS{alertname="CauselineNotChecking", alertstate="firing"})
        exp_samples:
          - {labels: '{job="dead"}', value: 1}
          - {labels: '{job="deleted"}', value: 1}
      - eval_time: 1460m
        expr: count by (job) (ALERTS{alertname="CauselineNotChecking", alertstate="firing"})
        exp_samples:
          - {labels: '{job="dead"}', value: 1}

  - name: an alert links to its rule's report, on a monitor of its own cluster that is ready
    interval: 15s
    input_series:
      - {series: 'causeline_ready{job="one", instance="a"}', values: "0x16"}
      - {series: 'causeline_ready{job="one", instance="b"}', values: "1x16"}
      - {series: 'causeline_page{job="one", instance="a", url="https://a:7403/"}', values: "1x16"}
      - {series: 'causeline_page{job="one", instance="b", url="https://b:7403/"}', values: "1x16"}
      - {series: 'causeline_page{job="other", instance="c", url="https://0:7403/"}', values: "1x16"}
      - {series: 'causeline_reported_total{job="one", instance="b", rule="paid&é", assumes="nothing"}', values: "0x8 1x8"}
      - {series: 'causeline_reported_total{job="one", instance="b", rule="paid", assumes="something"}', values: "0x8 1x8"}
      - {series: 'causeline_suspects_total{job="one", instance="b", rule="paid"}', values: "0x8 1x8"}
    alert_rule_test:
      - eval_time: 3m
        alertname: CauselineViolation
        exp_alerts:
          - exp_labels: {job: one, rule: paid&é, severity: page}
            exp_annotations:
              summary: "Rule paid&é was broken. See: causeline reports --rule paid&é"
              link: https://b:7403/#/alerted?rule=paid%26%C3%A9
      - eval_time: 3m
        alertname: CauselineAssumedViolation
        exp_alerts:
          - exp_labels: {job: one, rule: paid, severity: warning}
            exp_annotations:
              summary: "Rule paid was broken, if the report's assumptions are true. See: causeline reports --rule paid"
              link: https://b:7403/#/alerted?rule=paid&assumed=true
      - eval_time: 3m
        alertname: CauselineSuspect
        exp_alerts:
          - exp_labels: {job: one, rule: paid, severity: warning}
            exp_annotations:
              summary: "Rule paid looks broken, but records are missing. See: causeline suspects --rule paid"
              link: https://b:7403/#/suspects?rule=paid
