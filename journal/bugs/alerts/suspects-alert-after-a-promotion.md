# A promoted rule alerted for its suspects as a shadow

**Found by** a reading of the API.

**How it showed.** `CauselineSuspect` fired at the promotion, for a suspect of two minutes before.

**Cause.** The alert joined the last five minutes' count with the rule's present labels.

**Fix.** A recording rule keeps the count while the rule is a shadow, and the alert needs a change from that.

**Cost.** A suspect between the last scrape and the promotion still alerts.

**Test.** "a promoted rule alerts only for the suspects that it has had since" in `alerts.test.yml`, seen failing.
