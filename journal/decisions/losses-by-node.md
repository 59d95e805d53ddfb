# Losses by node

## The problem

A partition kept one set of lost times for the whole fleet. A new user killed a JVM that had no remoting. For the next 63 s a cluster beside it had
95 planted violations and no report, until an operator said that the JVM was gone. A killed member left 78 gaps. With 400 pods one is often dead.

Keeping losses by node is easy. The question is when a lost node can be ignored, since the evidence against it is what was lost.

## What was built

| Argument | Evidence | Why it is sound |
|---|---|---|
| No order can join the two nodes | Each agent's peers, and whether it has run an entity | A handshake comes before any message, and both ends see it. So the living end tells of it |
| The trigger's causes are all known | A walk back from the trigger | A lost event that is no cause cannot matter to `caused by` |
| The entity lived on another node | Its shard's home, or its own start and stop | It is not. The report says that it assumes a single incarnation |

**Ties.** Nodes that have run an entity are all tied to one imaginary node, since a hand-off needs no message. The contract asks only whether the lost
node itself hosted one. That misses a path from it to a peer that did, and from there by a hand-off. One assumption is left: a node does not run its very
first entity while its records are missing. Without it no loss could ever be ignored.

| How to say ties | Why not |
|---|---|
| Work them out from stamps | Only the receiver sees a stamp, and the receiver may be the node that is lost |
| Only each new peer | One lost batch, or a partition that starts empty, would never know |
| All peers in every batch | 400 nodes with 400 peers, ten times a second |
| Only the lowest peer | It does not keep a graph connected: 1-3, 3-4 and 4-2 lose the middle |
| Through the ledger | A slice could be judged before the ledger had the tie |

So a node says all its peers on each change and every 5 s, and a slice's owner reduces them to one remark for each node. Nothing tracks whether a
node's word is current. A loss in the trigger's own group makes every loss count until 5 s after it, when all has been said again.

**Whose view.** A slice was whole or not, and a search through one that was not could never say no. Slices now name the nodes that they lack. The first
version chose one view for a key, from all its events. The property test showed what that costs when the dead node has used the same key, so each trigger has its
own view, and a key's searches are kept apart by view. Six cases in 3,000 were still touched after that. My guess was the ties. The cause was the dead node's own open matches,
whose gap named a key and a time but no node.

**Callbacks.** What a future sends counts as sent by the actor that set it up, and a future outlives its incarnation. So an entity that lives on one node can
send from another with no split brain. A home must therefore span the whole loss, and the entity must not be known to have lived on the lost node in the minute before.
Starts, stops and failures are exempt, since no callback makes them.

**Shards.** An entity's own stay is little use in real life: a payment is passivated for hours, and one that was never made has never lived. A shard's home needs the function
from id to shard. Inferring it from the entities seen would be a guess about the others, so the agent checks the extractor's class. Three ways to tell the homes were weighed.

| Way | Fault |
|---|---|
| Shards as records of starts and stops | One lost batch or skip, at any time since the start, spoils the home for good |
| A table in each partition | About 165 KB more in each of 60 checkpoints, by estimate |
| Each statement says since when, and a monitor keeps one table | Chosen. A restart forgets earlier homes, which only costs verdicts |

A shard starts with its first entity, so its number gives away about ten bits of that entity's id. No shard is said while any actor's id is hashed.

## What it gave

`lab/check node-killed` kills one of 40 members. These are single runs on 3 crowded cores, where the simulator fell seconds behind, so they are counts and no timings.
The simulator has no shards.

| Limit | Before | With causes and stays | With the exemption for stops, and ties |
|---|---|---|---|
| At most 0.1% of 2.095 million other triggers unchecked | 2,234 | 1,950 | 2,064 |
| 90% of the planted violations in flight | 3 of 4 | 3 of 4 | 4 of 4 |
| All planted violations after the removal | 114 of 137 | 129 | **129** |
| More than 268 in 422 reported | 277 of 432 | 286 of 425 | 287 of 425 |
| Gaps that a reader sees | 117 | 100 | 1 |

The first row has little room, and depends on the loss's length. Three quarters of it are four `must not` rules, for which any trigger near the loss is truly in doubt.
The killed job's case went from 6 of 60 reports to 60 of 60, with both the JVM and its agent's process killed.

The audit ran both of its scenarios at 0727cba5 on a virtual machine of 8 cores, and both failed. The simulator fell 5.6 s and 9.6 s behind, and keys'
searches were slow from the load's first seconds, before any kill. So these runs, too, show counts and no timings.

| Scenario | Kept | Broken |
|---|---|---|
| `node-killed` | 1,899 other triggers unchecked; 4 of 4 in flight; 292 of 436 reported | 129 of 137 after the removal. The reader saw 3 gaps |
| `unrelated-killed` | 382 of 388 reported. The other 6 are of the two rules that `until` closes | 9 reports late by the verifier's measure, at up to 10.3 s. 328 gaps of other triggers, and the reader saw 12 |

Under a light load `unrelated-killed` passed every check. It has not been seen to pass at 150,000 messages a second.

On `bench/run reference --seconds 40` the first commit took 595 ns a message and its parent 642, with the same reports. That is one run each on crowded cores, and shows only no large cost.

## The eight that are left

They belong to `customs-quorum`, `claim-paid` and `lost-label-copied`, which look back a minute and have no `history`. Take a shipment that is booked after the removal,
and two runs. In one, the dead node's last second holds nothing about it. In the other, a customs office there votes on that number, and busy actors carry the order to the permit.
The monitors get the same records from both, and only the first is a violation. So no sound monitor reports it, and the limit is missed.

The five of the other two rules name an entity, so real shards would decide those whose shard lived elsewhere. `rules check` gives all three a note, since a `history` cures them.

## One incident, one gap

One stored gap with a list for each rule would be 2.5 MB, read again at each change, and a client of 0.1.0 would misread what it covers. So the parts stay, and each names its incident.
The engine knows which loss touched a trigger. For other faults each monitor states its own part, so the ledger joins them by their reason.

Suspects were rationed to 2 a second and 20 a gap. They now travel compressed as reports do, and overflow into further parts. They first got the whole allowance of reports.
After a loss they then took 88% of a key thread, so they keep only the 300 a second that reports are assured of, and get no spare time.
They stay off around a skip, where nearly every trigger looks broken and each chain would add to the overload.

## Not done

- A silent node still makes searches allow for a clock's fall, related or not. A slice's owner decides that, and does not know the ties.
- A skip that covers an unrelated node's last batches makes it count until that time is checked late. Those batches may have said that it hosts entities.
- A step window with no time is not decided across a loss, though more than enough steps may have been seen.
- Two clusters that both host entities are related, even if they share no kind.
