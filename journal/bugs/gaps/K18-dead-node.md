# A dead node left more unchecked than its check allows (K18)

**Found by** the audit's `node-killed` and `long-pause`. [One cause](K18-old-loss-doubts-new-keys.md) is fixed.

`lab/check node-killed` was run twice on three cores, below its own load, so these runs do not stand for it.

| Load | Result |
|---|---|
| 20,000 messages a second | The monitors were overloaded, and `nodes gone` came over 10 s after the death. The verifier refused the run, as that bound intends |
| 5,000, with a bug rate of 4% | `nodes gone` came after 4.5 s. Nothing was false, missed or late. 75 of 68,572 other triggers were unchecked, and 361 of 391 violations were reports, but only 0 of 2 in flight and 158 of 169 after the removal |

In earlier runs the missing reports after the removal were of rules that look back a minute with no `history`, which [no sound monitor can decide](../../decisions/losses-by-node.md#the-eight-that-are-left). We did not check that for these 11.

On eight cores of a busy machine, `node-killed` had the same eight after the removal. It also left 8% of the other triggers unchecked and 1 of 4 in flight unreported, for which no cause was sought.

## Two deaths in place of one

`node-killed` asked for reports that no sound monitor can give. It is now two runs with the same load, seed and limits. In `container-killed` the records
[are shipped](../../decisions/killed-containers.md), and no operator acts. In `node-killed` they are lost, and suspects of three rules count in the third limit.
These are single runs of `lab/check NAME --rate 20000 --bug-rate 0.01` on four cores, below their own load. Neither had a wrong or late answer.

| Limit | `container-killed` | `node-killed` |
|---|---|---|
| Other triggers unchecked, at most 0.1% | 29 of 290,884 | 209 of 275,952 |
| In flight, 90% reported | 5 of 5 | **2 of 5** |
| After the removal, all | 167 of 167 | 166 of 166. A run that counted no suspects had 156 |
| All violations reported | 398 of 399 | 367 of 400, and 31 more are suspects |

An earlier `container-killed`, on cores shared with other runs, was overloaded before the death and broke the first limit with 27%. No cause was sought for the three in flight.

## `long-pause`: late checking makes a rule give way (audit-1)

**Found by** the examination that ran the audit. For about 20 s after the node's return, `paid-release` has gaps for new keys, as a rule that takes more than its share. Nothing was false, missed or late.

**Cause.** A late pass goes on until the present is 2 s behind. A heavy clause that has just given way does so again at 1.5 s, and the late pass's own account goes by the same lag.

| Try | Runs, on eight cores of a busy machine |
|---|---|
| None | 5 such gaps |
| While a late pass takes slices, the present's clauses give way only at 3.5 s | Both had such gaps. In the one that we read, most came from the late pass itself |
| The same in the late pass, unless the clause has just given way in the present | One had 5. The other had none, and failed from its cold start |

Both tries were undone: they showed no clear gain, and let the other rules come nearer to the leader's gap. `checkedThrough` was over 4 s old at times in the three runs that we read, so the monitors were short of time in any case.
Pausing late passes at a smaller lag was not tried. The usual lag under this load is 1 to 2 s, so they might never end, and reports would be lost.

## On eight cores of their own

The machine's other 24 cores were crowded, and slowed these too: in some runs the simulator fell over 3 s behind. Each row is one run. None had a false, missed or late answer.

| Scenario | At | What broke |
|---|---|---|
| `partitioned` | 4267649b | 8 gaps of new keys, up to 15 s after the fault, where 10 s are allowed |
| `long-pause` | 4267649b | Such gaps up to 28 s after it, an overloaded start, and two chains cut short |
| `partitioned` | With the first two fixes below | One gap, the leader's, which ended 0.4 s too late |
| `node-killed` | 8c98575c | 2,183 other triggers unchecked, where 2,038 are allowed; 3 of 4 in flight; and the leader's gap as a second incident |
| `node-killed` | 1b7c704a | Overloaded from its start, so that the verifier refused the run |
| `container-killed` | 1b7c704a | An overloaded start, and 4 of 5 in flight. Only 11 triggers were unchecked, and 461 of 463 violations were reported |
| `partitioned` | 42a3a91b | Beside a full CI run: an overloaded start, 485 gaps of new keys, and 29 gaps that came too late |
| `partitioned` | 5f98d0d4 | Nothing. All 509 violations were reported, though 58% of the triggers lay under a gap |
| `node-killed` | 5f98d0d4 | 2,441 other triggers unchecked, where 2,041 are allowed |

| Cause, from the code and the gaps | Fix |
|---|---|
| After a silence, keys from before its end leave their searches to the late pass. A clause that gave way moved that end to the present, so new keys went without answers too | The end of the last hole is kept apart |
| A paused late pass still finishes its searches, and after 3 s of that a clause was blamed for the delay | It counts as late checking while it has keys waiting |
| A report gained a match while answers were being given up, and kept its causes cut short for good | Such growth waits for a later look |
| About 1,000 triggers of the exempt rules were named only by key range: a concurrency clause's past 25 a second, and any rule's past 1,000 in one second | A loss of under 15 s lists its keys, and a full gap is followed by another |

Only the audit's runs test these four.

**The one in flight** is a `claim-closed` whose deadline passes just after the death. Release 0.2.0 reported it by assuming a single incarnation, which was [unsound](../order/K6a-single-incarnation.md).
With a lost machine it cannot be decided, so its suspect now counts there. With a killed container it is reported, since [no stop is ever owed](../../decisions/fleet-day.md#causes).

At first the check counted any suspect of those four rules. Now its window must overlap the loss, and it must name the dead node.

## The runs that passed

Each is the first run after the fixes above and [those of the fleet's day](../../decisions/fleet-day.md), on eight cores of their own. The monitors had also become cheaper, and we did not find out which change settled which scenario.

| Scenario | Violations reported | Nearest limit |
|---|---|---|
| `container-killed` | All 428 | No trigger was unchecked |
| `node-killed` | 283 of 427, where 272 are needed | 1,547 other triggers were unchecked, where 2,057 are allowed |
| `long-pause` | All 7,217 | The last gap for new keys began under 3 s after the pause, where 10 s are allowed |

**Tests.** `lab/finds/run K18-node-killed K18-container-killed K18-long-pause K18-partitioned`.
