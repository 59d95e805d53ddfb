# A monitor that died while it rejoined kept all others out

Found as review-1 by the review of the ledger. Leads 5 and 6 of that review are here too.

**How it showed.** A follower was killed when the leader first called its new life. From then on no monitor could get its vote back, so each ordinary restart cost one for good.

**Cause.** The leader starts no change of voters until the last is done, and relied on Ratis's timeout for a silent newcomer. Ratis looks at that timeout only when a newcomer
answers, or when nothing is written for 1.4 s.

**Fix.** While a change is pending, the leader makes Ratis look, through the same call that an answer would make (`Senders.checkNewcomers`). The review proposed that the leader
resign, but that costs an election for each such death. A newcomer that is alive and never catches up is the same kind: after 5 s it makes way for any other change that is due,
and candidates that have failed are then tried one by one.

**Lead 5, a new leader during a copy.** It is real, and worse than it was read. Ratis refuses all entries from the start of a copy until it gets a second notice, and a leader with a longer
log sends none at all. The follower now gives the notice to itself at the next heartbeat (`GuardedGrpc`).

**Lead 6, threads that die unnoticed.** Also real: an `Error` ended the supervisor's loop with no word. A task's failure now goes to the process's handler, which halts the monitor if it is fatal.

**Tests.** `MajorityTest.aMonitorThatDiesWhileItRejoinsKeepsNoOneOut`, `SlowFollowerTest.takesEntriesAfterACopyThoughNoLeaderAsksAboutItAgain` and `LedgerThreadTest`.

**Cost.** A death during a rejoin holds the next one up for 4 s, and a slow newcomer for 9 s.
