# A dead node leaves more unchecked than its check allows (K18, open)

**Found by** the audit's `node-killed` and `long-pause`. [One cause](K18-old-loss-doubts-new-keys.md) is fixed.

`lab/check node-killed` was run twice on three cores, below its own load, so these runs do not stand for it.

| Load | Result |
|---|---|
| 20,000 messages a second | The monitors were overloaded, and `nodes gone` came over 10 s after the death. The verifier refused the run, as that bound intends |
| 5,000, with a bug rate of 4% | `nodes gone` came after 4.5 s. Nothing was false, missed or late. 75 of 68,572 other triggers were unchecked, and 361 of 391 violations were reports, but only 0 of 2 in flight and 158 of 169 after the removal |

In earlier runs the missing reports after the removal were of rules that look back a minute with no `history`, which [no sound monitor can decide](losses-by-node.md#the-eight-that-are-left). We did not check that for these 11.

On eight cores of a busy machine, `node-killed` had the same eight after the removal. It also left 8% of the other triggers unchecked and 1 of 4 in flight unreported, for which no cause was sought.

## Two deaths in place of one

`node-killed` asked for reports that no sound monitor can give. It is now two runs with the same load, seed and limits. In `container-killed` the records
[are shipped](killed-containers.md), and no operator acts. In `node-killed` they are lost, and suspects of three rules count in the third limit.
These are single runs of `lab/check NAME --rate 20000 --bug-rate 0.01` on four cores, below their own load. Neither had a wrong or late answer.

| Limit | `container-killed` | `node-killed` |
|---|---|---|
| Other triggers unchecked, at most 0.1% | 29 of 290,884 | 209 of 275,952 |
| In flight, 90% reported | 5 of 5 | **2 of 5** |
| After the removal, all | 167 of 167 | 166 of 166. A run that counted no suspects had 156 |
| All violations reported | 398 of 399 | 367 of 400, and 31 more are suspects |

An earlier `container-killed`, on cores shared with other runs, was overloaded before the death and broke the first limit with 27%. No cause was sought for the three in flight.

## `long-pause`: late checking makes a rule give way (audit-1)

**Found by** the tester who ran the audit. For about 20 s after the node's return, `paid-release` has gaps for new keys, as a rule that takes more than its share. Nothing was false, missed or late.

**Cause.** A late pass goes on until the present is 2 s behind. A heavy clause that has just given way does so again at 1.5 s, and the late pass's own account goes by the same lag.

| Try | Runs, on eight cores of a busy machine |
|---|---|
| None | 5 such gaps |
| While a late pass takes slices, the present's clauses give way only at 3.5 s | Both had such gaps. In the one that we read, most came from the late pass itself |
| The same in the late pass, unless the clause has just given way in the present | One had 5. The other had none, and failed from its cold start |

Both tries were undone: they showed no clear gain, and let the other rules come nearer to the leader's gap. `checkedThrough` was over 4 s old at times in the three runs that we read, so the monitors were short of time in any case.
Pausing late passes at a smaller lag was not tried. The usual lag under this load is 1 to 2 s, so they might never end, and reports would be lost.

**Tests.** `lab/finds/run K18-node-killed K18-long-pause`, expected to fail.
