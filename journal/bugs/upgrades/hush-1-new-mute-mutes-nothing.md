# A mute on reports of 0.6.0 is accepted and mutes nothing (hush-1)

**Found by** the test of the fix to chore-4, which caused it.

**How it showed.** A group had one report of 0.6.0. After the upgrade its rule was switched off and on, and its file got a comment. `groups mute` then succeeded, and the group showed as muted. Its next report alerted, and the group showed as open. A mute, switch and comment that all came before the upgrade ended the same way.

**Cause.** Read from the code. The switch gives the clause a new time, and the comment gives the set one. `RuleClauses.asOldAs` then finds no clause as old as the report, and a mark with no candidates admits no new report.

**State.** Open. `lab/finds/run hush-1` shows it.
