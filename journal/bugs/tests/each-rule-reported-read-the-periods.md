# "Each rule has a report" also read the periods

**Symptom.** `lab/check hot-keys` failed on `eachRuleReported > 0`, though both rules had all their 278 reports.

**Cause.** The check took the least `reported` anywhere in the verifier's outcome. That also lists periods of 10 s, and the run's last one had no violation.

**Fix.** It reads only the rules' own figures. A rule with no report still fails it.
