# What one dead node leaves unchecked

## The problem

The goal is that one application node in 40, killed for good, leaves under 1% of that minute's triggers unchecked.
`lab/check node-killed` gave 4.68%, in 198 gaps of 5 MB. The node's last batch and its removal are 1.1 s apart, and
its own triggers in that time are about 0.04%. The rest had to be found.

## Where it lies

Each figure is one run on 8 cores: 150,000 messages a second, the 20 reference rules, 2.19 million triggers.

| | 93a0ca8 | 9ae4868 |
|---|---|---|
| Unchecked | 4.68% | 4.53% |
| Keys listed for `picked-up` and `billed-as-debited` | 76,353, and 6 gaps without keys | 97,243, which is 4.44% |
| Everything else | | 0.10% |
| Keys listed for `paid-release` and `settled-promptly` | 908 | 83 |
| Gaps | 198 | 105 |
| Their JSON | 5.1 MB | 2.5 MB |
| Suspects of the two rules | 293 | 8 |
| Delay of reports and gaps, p99 | 3.7 s | 2.1 s |

At 26f81e4 it is 4.50%, with nothing false, missed or late. No gap of a rule with a `history` lists a shipment that was booked after the removal.

## The 4.44% cannot be decided

The two rules are closed only by `until any sends Delivered(shipment: s)`. Take a shipment whose match is open when the
node dies, and two runs. In one, the dead node's last second holds nothing about it. In the other, some actor there sends
its `Delivered`, so the window closes with no `Confirm`, which is a violation. The monitors get the same records from
both. The second run needs a gap within 10 s, so the first gets one too. That holds for every open match, and the load
keeps about 100,000 open. The goal is missed, and the rules and the check's limit were left as they are.

| Option | Why not |
|---|---|
| Flag only shipments that lived on the dead node | The rule says `any`. Even with `Shipment(s)`, a second incarnation may have started there unseen, and a split brain is among the bugs to be caught |
| Take a later event of the key as proof that no `Delivered` was lost | It rests on the history being true at its end, which the contract does not grant. And a shipment can be idle for longer than 10 s, so the gap must be stated first, and gaps never shrink |
| Say "held" on seeing the `Confirm`, and take the key out of the gap then | A `Delivered` that comes before its `Confirm` is the very bug that the rule is for. If it was the lost event, this is a silent miss |
| Flag only triggers from which a path leads to the dead node | Busy actors carry almost every trigger to every node within a fraction of a second |
| Use the contract's exception for a node known to have hosted no matching actor | `any` matches every actor, and threads too |
| Wait with the gap until the match ends | A silent miss until then |

The author has a cure, which is to look back from the end. With `picked-up` written as `when any sends Delivered ... must
be preceded by ...`, a lost `Delivered` is a lost trigger, which the node's own gap covers. That rule then had one
unchecked key in place of 48,291. `billed-as-debited`, written as `when ... Debited(amount: a) then ... Delivered`, still
had 48,605: a lost `Debited` with another amount would be another trigger. The run came to 2.30%.

## The limit that replaced it

Since no sound monitor could meet 1%, that check was wrong. The rules and the load stayed, and `verify --killed` asks four other things.
The verifier's author wrote it, and two others who did not have since read it against the goal. Release 0.1.0 (b2c270c) breaks all four, in one run.

| Limit | 0.1.0 |
|---|---|
| At most 0.1% of the triggers are unchecked, apart from the open matches of those two rules, each listed by key | 2,204 of 2,095,260, beside 97,167 exempt |
| 90% of the planted violations in flight, away from the node, are reports | 3 of 4 |
| All planted violations in flows that began after the removal are reports | 114 of 137 |
| More than 268 in 422 violations are reports | 273 of 432 |

The second row rests on about four violations, so it asks for all of them and one run says little. The audit's scenario adds that the
incident reads as one gap.

## What was needless

- **An entity that started afresh elsewhere had no known predecessor,** since its old incarnation never stopped. Every step
  count that reached its start was in doubt, for shipments booked long after the loss too. An incarnation on a node that
  was removed before the trigger is now ignored. The property test had no such run: its killed node only stopped sending.
  It now removes one.
- **A match that was seen counted as a suspect** if a lost `Delivered` might have come before it. That used up the
  ration of suspects, and hid the few real ones.
- **A silence that ended in removal was stated twice,** under two ids.

## Making gaps cheap

A gap was one rule's triggers of one second, and five monitors each added keys to it. The ledger reads, merges and
rewrites the whole gap at each addition, and clients fetch it again. Matches that are open for a day would make 86,400.

| Triggers | Now |
|---|---|
| Many in one round, as in the sweep after a loss | Lists of up to 5,000 keys, each stated once |
| A trickle | As before, by second |
| With no key, or over the budget for keys | One gap for a stretch of time, which names their key ranges. Before, one such trigger took the keys off its whole second |
| Of a forbidden order with no history, where a loss touches every key alike | Keys for the first 100, and then key ranges while they come at over 25 a second |

The first version named no keys at all in the last case. The monitors' simulation refused it, rightly: with a look-back of
a minute, a rare trigger got a gap without its key long after the fault.

Bucketing the trickle by 10 s was weighed and not built. It covers a hot key for the whole 10 s, and the cost of
merging grows with the square of a gap's size.

`must be caused by` could ignore a loss when all the trigger's causes are in the log. That would turn 15 suspects of this
run into reports. It was not built at first, because a node that says it cannot be recorded exactly may also write wrong causes.
[Losses by node](losses-by-node.md) does it, for causes on nodes that declared no fault.
