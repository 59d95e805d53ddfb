# After an outage, and on starved monitors, the overdue gap came late or never (A2, A3, noted-49)

**Found by** the audit's `monitors-day` and `restored`, `bench/surge/restart`, and noted-49.

**How it showed.** Monitors that served again had neither report nor gap for the outage's violations for 9 s more. Five starved ones had none for 43 s.

**Cause.** The gap's 8.5 s ran from the end of the latest outage, and a monitor showed it only while it was in touch.

**Fix.** It opens at once, and a majority's heartbeats are enough to show it. [The decision](../../decisions/gaps-after-an-outage.md) has the options.

**Test.** `SingleFaultsTest.aShortRestartOfAllWithASlowReplayMakesNoAnswerLate` and `monitorsThatRunForATwentiethOfTheTimeStillShowTheOverdueGap`, `OverdueTest`, and noted-49.

**Cost.** A restart of all opens an overdue gap and withdraws it, which webhooks see. The ledger's head has one more field in format 14.
