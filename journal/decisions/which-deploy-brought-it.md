# A group says which deploy brought it (page-50)

## The problem

A user who was paged could tell the deploy only by comparing times, and only the API had a group's first report. A report did not lead to its group.
Nodes now have a service and a version, so "it is on 2.4.1" is a matter of counting. The hard half is "and not on 2.4.0": a version with no report may simply have had no trigger.

## Where a report is

| Option | Why |
|---|---|
| The trigger's version | Wrong in a rolling deploy. A race is made at the fork, and with sharding the trigger's node is any |
| The fork's, or else the trigger's | A broken `must cause` has no fork, and its fault is in the middle of the chain |
| **Every version in the chain, with the triggers and forks counted apart** | The faulty version is in all chains. An innocent one is in some, or, if it is another service's only version, in all; the lines are by service so that this is plain |

The counts are rows in the ledger, by group and version, which change with each report. A query then reads no chain. A fleet with no versions writes no row.

## Where it is not

None of the losers was built.

| Option | Why |
|---|---|
| Any version that ran meanwhile | Unknown is not no. An idle canary would be cleared |
| Exact counts of held triggers by version | They would have to be in each partition's totals and checkpoints, to survive replays and late passes without counting twice. That is the price of the number alone |
| A set of nodes for each clause and partition | Node ids are never reused, so it grows with every deploy |
| **Samples** | Each held trigger stores its node and time in one of eight places for its clause. A monitor empties them once a second, and tells the ledger of each clause and version once in 5 minutes. A sample is a fact, and a lost one only leaves "not known" |

One pair of runs of the benchmark `matcher`, side by side on crowded cores, gave 315,000 events a core-second with the two stores and 307,000 without. So their cost is lost in that noise. A second pair ran out of time.

Three cases would still have cleared a version wrongly. Each has a test in `VersionsTest`.

- Its reports were deleted. So the held trigger must be later than the rule's latest deletion.
- Some reports are from before the nodes had versions. So every trigger of the group must have one.
- The same bug had another shape there, since a refactoring ends a group. So a version with reports of the same clause says that instead.

## How often

The mean since the first report misleads for a bug that came twice last year and a thousand times today. Counting the last hour reads without bound. So it is the mean over the latest 50.

## The check

`page-leads-to-no-deploy` runs three versions on real JVMs: one with the bug, one without, and one with no traffic. The group says `on 2.4.1 (all 20); not on 2.4.0, where triggers held; not known for 2.3.9`.
