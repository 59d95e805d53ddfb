# apps-11: a restart during a write lost its `persists`, with no gap

**Found by** the examination of the clients and connectors.

**How it showed.** A typed persistent actor's `Terminated` handler threw while it waited for its journal, and it was restarted. All 10 events were in the journal, and 9 or 10 had no `persists`.

**Cause.** Only a stop owned up to a write that was under way. After a restart the journal's reply comes to a behavior that is recovering, and is not looked at.

**Fix.** `PreRestart` declares the same loss as a stop, if a rule names the event.

**Test.** `lab/finds/run apps-11`, which CI repeats. It exits 1 without the fix.

**Cost.** It is a gap, though the restarted actor does get the reply. To record it there, the agent would have to tell the old instance's reply from the new one's, as it does for classic actors.
