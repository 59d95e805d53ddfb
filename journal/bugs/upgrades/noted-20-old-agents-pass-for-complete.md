# An old agent passes for complete (noted-20)

**Found by** reading the changelog: new monitors take agents of 0.3.0 to 0.6.0, and know nothing of the bugs that those still have.

**How it shows.** `lab/finds/run noted-20` runs the case of admitted-4 under the agent of 0.6.0. Of 60 verdicts, 20 are false reports and 20 are silent misses.

**Cause.** An agent declares what it cannot record, but only what its own release knew of.

**Why no monitor can be right.** Take two programs under that agent. In one, a step's task reaches another thread by a way that 0.6.0 does not see, and sends there. In the other, that thread sends of its own accord.
Both leave the same root in the same records. The report is true only in the second, and `old-agents` demands such reports. So the doubt cannot be kept to what was not recorded.

In 0.7.0 these were weighed, and none was built.

| Way | Why not |
|---|---|
| Take an old agent's time for a loss | It is the only sound one. But every missing event would then be a suspect, and every rule under a gap, so agents of 0.6.0 would no longer work with these monitors. The find `old-agents` demands their reports |
| Give its node a gap, and go on reporting | That ends the silence, but not the false reports, and a healthy run under an agent of 0.6.0 would always have a gap |
| Name the old agent among a report's assumptions | No verdict would change, and the misses would stay silent. Reports with an assumption do not page, so all paging would stop during an upgrade |
| Doubt only the rules that name what old agents miss | They miss `sends` and orders that any rule may need, and their records do not say where. The list would be all rules, or would be wrong |

Only [collections](old-agents-collections-passed-over.md) show in an old agent's records, and those give a gap.

## The fix: refuse them

Every objection above came from one wish, that old agents keep working. That wish was given up: a gap for the length of a rollout is worth less than wrong answers that nobody is told of.
The protocol went from 3 to 4, and the refusal's gap was there already. The number now also rises when a release corrects what agents record, though no byte changes.

**The number alone was not enough.** A new agent ships the files that a dead JVM has left, and speaks as that node, in the new protocol. A refused agent fills its spool until it is replaced,
so all that it recorded would have been checked late after all, with its bugs. So a spool's batches carry the protocol in their mark, and a ring's layout is numbered by it.
Of older files only the label is read. That ends the node with a gap, and spares the operator a `nodes gone` for each JVM.

| Option | Why not |
|---|---|
| Put the protocol into the batches' checksums | Old batches would fail by themselves, but as "damaged", after a search of the whole file byte by byte |
| Pass over old files altogether | Each old node would stay silent, with an open gap, until it is declared gone |
| Restart the applications first, so that old nodes say goodbye | Old monitors would meanwhile judge a fleet in which refused JVMs are no nodes at all. With the monitors first, each old JVM is a silent node, and so a loss |

**What is left.** A JVM that starts with an old agent after the upgrade never becomes a node. All rules have a gap while it calls, and otherwise it counts as a JVM with no agent.

**Deleted:** the inflating of 0.5.0's batches, the shorter hellos, the readers of batches in old spools and rings, and the chart's `secrets.admin`.
`RowBatches` and `OldFormats` stay for archives. A report's `assumes` stays too: it is documented, and programs read it.
The date after a plan was made required, and that was undone: six stand-ins for the monitors send none.

**Tests.** `old-agents` now demands a refusal and a gap of every earlier release, and no report. `old-node-through-upgrade` runs two JVMs of 0.7.0 through the upgrade.
The finds on old mutes restart their application at the upgrade, as the changelog says, and demand what they did. `lab/check upgrade` verifies the old load under its gap, and then a new one by the former limits.
Its old load is shorter for that: 100 s in place of 140, and in `pekko-upgrade` 90 s in place of 120.
`DeadNodeSearchTest` has the old files.

**108 of 111.** The first whole run of `lab/check upgrade` had nothing false or missed, but its second load reported only 108 of 111 violations, where 99% are demanded.
The other three are one suspect each of `customs-quorum`, `claim-paid` and `lost-label-copied`. These look back for a minute, and so to the time of the old nodes, whose records were refused.
A lost record could have satisfied them, so no monitor can say more than "suspect". The check was wrong. It now takes a suspect from those three rules in the second load, and holds a third load to the former limits.
It also accepts the old simulator's exit code 2 only where that has failed to read a report of the new release.

**Neither check has been seen to pass whole.** Each was run at 5,000 messages a second, while the rest of the machine was crowded.

| Check | First load | Second load | Third load |
|---|---|---|---|
| `upgrade` | passed | passed | `verify` got no answer from the leader, at a load average of 117 |
| `pekko-upgrade` | passed: 277 violations, none false or missed | failed: 133 of 195 reported, 62 suspects and 16 "false links" | not reached |
| `pekko-upgrade`, with `--skip` | passed | passed: 189 of 196 reported, and 7 suspects of those three rules | 204 of 204 reported, and no gap. It failed, since `confirmed-once` was never violated, and every rule must report |

The second load that failed had used the same shipments as the first. So its reports held true events of the first load, which its ground truth lacked. Each load of `pekko-upgrade` now has its own shipments (`--skip`).
Its third load now lasts 120 s, as the check did in 0.7.0, to give the rarest rule a violation. That has not been run.
The simulator's loads still share theirs.
