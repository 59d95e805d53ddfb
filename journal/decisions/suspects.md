# Suspects beside a lost machine

## The problem

What a machine had not sent is gone, and [no shortcut narrows it soundly](losses-by-node.md). Where flows are long, most of their violations then cannot be reports.
Only a closed window with no event gave a suspect. A suspect did not say what it hung on, and could only be searched for.

The property test got the demand first. `LostMachine` takes the cases whose only faults are dead or cut-off nodes. The verifier gives each violation's **own events**: those of the `when`,
the forbidden ones, and whatever closed the window, but not the paths between them. If all reached a monitor, the violation needs a report, or a suspect that names a lost node.
If its window began 7 s after the node was cut off, it needs a report.

| `lab/conformance/run 2000 10000000000 LOST_MACHINE` | Cases that failed |
|---|---|
| The engine as it was | 139. Of these 95 lacked a suspect. The other 44 mostly asked too much, as for a trigger outside its history |
| With the four kinds below, and those demands mended | 6 |
| With the fix for covered time. Only the six were run again | 2, of the limit on step windows |

## What gives a suspect

| Kind | Choice | Rejected |
|---|---|---|
| A forbidden event, or a concurrent pair | Each event that fits its pattern and may count is presumed to. The chain is incomplete if it lacks the path, and never says that neither waited for the other | Presuming so with no loss. Each `must not be caused by` behind a polling thread would post suspects in a healthy system |
| A sequence whose order is unknown | It is judged as if it were a trigger, and cleared if late checking refutes the order | |
| A step window that cannot be counted | The actor is still watched. Once more steps are seen than the window allows, in any order, it is a suspect | A suspect after 5 s with no event, which is also true of every idle actor |

**Covered time.** A replay meets triggers that have long been told, so a suspect that was settled before the partition's `checkedThrough` was dropped. That also dropped every suspect
of a late pass, including those that the first pass had left to it. A late pass now shows those that a loss puts in doubt and that its partition does not remember showing.

**Which loss.** It is the latest that could matter, which is a guess where there are several. For an unknown order, a lost machine goes before a later killed container, which hides far less.

In the audit's `node-killed`, all 142 violations without a report had a suspect. That is one run.

## Following them

| Option | Outcome |
|---|---|
| Readers compare each version of a gap with the last | No new storage. But each reader must remember all suspects, and a new leader would post them all again |
| **A place in the feed for each suspect, and for its clearing** | Chosen. Webhooks use the reports' cursor. A clearing is deleted with its gap |
| Stored counts for their groups | Not built. Suspects of earlier releases would have none. Their index by group is walked, at a cost that grows with the suspects and was not measured |

The feed gives suspects only on request, since readers of 0.5.0 expect a report or a gap.

## Limits

- A step window with no deadline is kept for 2 minutes after its trigger. Its event may have been lost, so it could otherwise stay for ever.
- Nothing shows that a lost node has read a journal's event before that was confirmed. A sequence that is ordered only so has a gap and no suspect (seed 100000013133).
- A clause shows 300 suspects a second, and one that is refused is not tried again.
