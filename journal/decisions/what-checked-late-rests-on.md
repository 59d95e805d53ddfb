# What "checked late" rests on

Since 0.8.0 the ledger derives it from [stored coverage](coverage-is-the-fact.md). This is how 0.7.0 did it.

**Problem.** Gaps said "checked late, none left" of time that nobody had checked: [admin-12](../bugs/gaps/admin-12-silence-longer-than-the-log.md), [admin-11](../bugs/gaps/admin-11-upgrade-ends-a-late-check.md) and [chaos-1](../bugs/gaps/chaos-1-takeover-calls-a-loss-checked.md).
With a check for that in the simulation, 2 of 4 random runs of silences, stalls and takeovers failed.

| Option | Outcome |
|---|---|
| Stories ignore `checkedLate` | Not built. The gap would still be false |
| Read a silence's start from its id | Not built. It mends one kind of gap |
| Each partition keeps the times that it still owes | Not built. A pass's losses already are that list, and checkpoints hold them. Only the count of unchecked triggers was missing |
| Only a stricter merge | Built first. It loses true statements, since each monitor closes a silence at its own moment, and knows only its own keys of a shared gap |
| A stricter merge, the count as part of the pass, and a second statement from the stored gap | Chosen |

`LateProof` answers for any gap from the present pass alone, so a lost copy or a takeover cannot make it wrong. `GapReview` puts the stored gaps to it after each late pass, and for a minute after that.

**What 0.6.0 stored.** True and false entries look alike. Marking them would leave every existing reader believing them, so they are not served. The database is not rewritten, and old Raft entries merge as they did.

**Cost,** not measured. A gap that several monitors state gains its `checkedLate` only once their late passes have all paused for a few seconds. For a minute after that, each monitor reads the new gaps once a second.

**Not covered.** An owner finishes a late pass and dies before its next checkpoint, and the records leave the log before the next owner has repeated that pass. A match that only the late pass had opened is then lost under a gap that says "none left". This was read from the code, and not shown.
