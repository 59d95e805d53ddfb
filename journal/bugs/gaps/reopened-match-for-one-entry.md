# For one entry of the ledger, a violation read as checked and held

**Found by** `LongFlowsTest`, once an unrelated change to the order of the backups' pulls had changed the simulation's dice.

**How it showed.** A violation had no report, `checkedThrough` had passed it, and each of its gaps said that late checking had left nothing.

**Cause.** A late pass had opened an old match again, and checking then stalled. Its findings were stored while the overdue gap was open. One write called the old gaps checked, and moved the oldest open match back.
The overdue gap follows that match, but did so only before an entry's commands. So it was too short until the next entry, which is 0.2 s in health, and a whole outage if the majority is lost just then.

**Fix.** It is widened after the commands too, if they have changed the oldest open matches.

**Test.** `OverdueTest.itReachesFurtherBackOnceAnOlderMatchIsOpen` no longer has a further entry before it looks.
