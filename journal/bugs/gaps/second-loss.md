# A match that was checked late got no gap at the next loss (second-loss)

**Found by** `fleet-paused`. In two runs at its full rate, `verify` took 1.0% and 0.22% of the triggers for never checked, where 0.1% is allowed. `status` counted only 25 and 26, and every violation was reported.
At 6,000 messages a second it passed.

**Cause.** A replay states no gap for a trigger that is older than the oldest open match which the ledger knows, since that one has its verdict or its gap. That time never moves back.
But late checking opens such matches again. At the next loss they were unchecked once more, and got no new gap.

| If the old gap had | Then it said |
|---|---|
| Not yet been called checked | That hundreds were left, though the next late pass decided them. This is what the second run showed |
| Been called checked | That none was left. If the second node never returned, that was untrue |

**Fix.** A trigger that is flagged at a time which nobody has vouched for yet always gets a gap.

**Two other guesses.** The first run's gaps were not kept, so these came from reading. Both are faults, and either may have had a part in that run.

- `partitionsCheckedLate` fell to 0 before the gaps' new statements were stored, and `verify` waits for just that. It now stays above 0 until they are.
- A late pass took over before the gaps of that same turn were noted, so those were never called checked. This one has no test.

**Tests.** `CheckedLateTest` and `SingleFaultsTest.lateCheckingIsShownAsUnderWayUntilItsGapsSayThatItIsDone`, both seen failing. With all three changes `fleet-paused` passed at its full rate, with 0.00%, in the one run made.

**Cost.** A match that is open through several silences is listed for each.

**Left.** The leader's gap and a skip's began too late, which is [fixed](second-loss-rest.md). On crowded cores, the gap of a very short silence was called checked by only some monitors.
