# stress-3, rules-7: one costly rule put the others under gaps

**Found by** the examinations of overload (stress-3) and of rules (rules-7).

**How it showed.** A `through` clause on a skewed key, or a sequence with many earlier events in each key, made the monitors fall behind and skip. In stress-3, 93,826 of another rule's 152,658 triggers lay under gaps.

**Cause.** A clause's budget counted only events compared, only when its search ended, and for each partition apart. Records fetched and questions cost nothing, and 60 budgets add up to more than a machine has.
No fixed budget fits every machine either.

**Fix.** Each monitor keeps each clause's `Effort`: events looked at, records reached and questions asked, charged after every call, also when the call ends in a wait. A clause may take any amount while the monitor keeps up.
If the monitor is 2 s late and does not gain, a clause that is over its share gives way. Its triggers that need a search get a gap, and at twice its share all do. They are kept, and judged again as a flood's are.

| Guard | Why |
|---|---|
| Each trigger adds to the share | A burst must not make an ordinary rule a costly one. It is put aside and checked late, as before |
| The monitor must fail to gain while the clause works | A takeover or a late node makes it late too |
| A late pass has its own account | It fills all spare time on purpose |
| One turn has a limit of its own | Lateness is seen only between turns |

The old budget stays, since it also bounds a replay, which is never late.

**Test.** `CostlyRuleTest`, whose first case fails without the fix. Both scripts pass, with no trigger of the other rule under a gap.

**Cost.** Two readings of the clock for each trigger. A costly rule's triggers on a hot key are not kept, so those that give way stay unchecked. Before, late checking might have reached them.

**Wrong guesses.** We first counted only work. That mended stress-3 and not [K12](K12-flood.md), where cold monitors took 10 ms for what warm ones do in 0.1 ms. So the time of searches and chains is measured too.
Time alone would not do, since it leaves out what a question costs the monitor that answers. A clause that had given way also kept its whole share at first, and its retries made the monitor late again every 10 s.

## What the fix broke at first

`lab/check pekko-moving` on 3 cores then left 480 of 5,572 triggers unchecked, with one ordinary rule. Three of its reports also never gained their late match, since their triggers had given way.
The first limits, 2 s and 30% of a thread, had come from the flood, and a starved monitor passes both in any short delay.

Now they hold only for a clause that makes many reports, or whose counted work is over its share. One that only takes much time gets 3.5 s and 60%. We tried those for counted work too, and in stress-3 the leader then flagged 58 triggers of the other rule. No clause gives way if there is no other rule, and no trigger whose report may still grow. `CostlyRuleTest` has a case for each of the last two.
