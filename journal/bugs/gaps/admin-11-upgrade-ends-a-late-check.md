# A gap whose late checking an upgrade had ended was called checked (admin-11)

**Found by** the test of the operator's tools.

**How it showed.** A node was silent during an upgrade from 0.5.0. 12 of 47 violations had no report, under a gap that said that none was left.

**Cause.** The old checkpoint's copy is left out, so the late pass began after the upgrade. The rest is as in [admin-12](admin-12-silence-longer-than-the-log.md).

**Fix.** As there. Besides, a pass from a checkpoint of 0.6.0 or earlier calls no earlier time checked, and the ledger does not serve the `checkedLate` that those releases stored.

**Tests.** Those of admin-12, and the ledger's `CheckedLateTest.whatFormatSixStoredIsNotBelieved`.

**Cost.** Old gaps that really were checked read as unchecked too. Nothing stored tells them apart. Their reports stay.
