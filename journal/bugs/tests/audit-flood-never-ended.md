# The audit's `flood` could give no verdict

**Found by** running all of the audit's scenarios. `flood` was stopped after 15 minutes, as it had been for 0.6.0.

**How it showed.** Late checking now reports all 175,000 violations. `verify` was done after 6 minutes, but the recorder's last read of every monitor then got through 80 reports a second.

**Cause.** One Python interpreter read each report ten times. The check after it would have compared each late report with every key of the gaps of its time.

**Fix.** Each monitor's last read has its own process and record, and the records are joined. A gap's keys are kept in a set. The load, the calls and the checks are the same.

**Test.** The scenario itself, which now ends in about 20 minutes, and `test_a_listed_key_covers_a_report_only_if_all_its_values_agree`, which shows that the set is as strict.
