# Which outages are gaps, and for whom

Covers container-1 and kept-4.

## The problem

An outage of under 10 s was no gap, because the agent's process outwaits it for 15 s. In a container that process ends with its application.
A JVM that ran in a PID namespace and exited cleanly while its only monitor restarted left 1 of 1 violations with no report and no gap.

## What counts as an outage

The ledger sees only that its time stood still, which it also does in an election. Two dead monitors must cost no gap.

| Option | Why not |
|---|---|
| Lower the 10 s to 3 s | An election takes 1 to 1.4 s a round, and an idle ledger is written to once a second. A split vote or a busy machine would give a needless gap |
| Lower it to 5 s | A lone monitor can restart in less, and a killed JVM needs only about a second |
| Make every start wait longer than the limit | Each application would start seconds later while its monitors are down |
| A monitor remembers whom it turned away | A monitor that is dead or frozen turns nobody away |
| **Ask whether some monitor took agents all along** | Chosen |

The first four were dropped on paper. In an election a monitor still takes a hello, and its registration waits up to 10 s for the ledger. So that JVM gets on the roster even if it is dead by then.
Each monitor keeps the latest stretch in which any monitor took agents (`Listening`), heartbeats spread it, and the leader puts its start in each entry. The ledger flags a standstill of over 1.5 s that this stretch does not cover, and
prolongs the gap until a monitor takes agents again. A break of up to 2 s does not count, since a start now waits its whole 3 s for a monitor that is up. It used to give up after one round of refusals.

That argument had a hole: a node that was registered and never sent a batch had a gap only from its joining. The leader now flags the time from its start when it declares it silent.

## Whom the gap covers

A list of the joined nodes' names was the first idea. But two JVMs can share a name, and the unheard one would then be left out. So the gap has one flag, `beforeJoining`. A client that ignores it reads a wider gap, which is safe.
Outages of over 10 s are narrowed in the same way. Entries of formats 3 to 5 still give the old gap, since copies of the ledger must agree.

`UnseenRun` now says which triggers of other nodes such a JVM could decide, for outages, late joins and peers that are gone. `UnheardTime` only finds the outages.
`Coverage` still has its own test for a key whose history spans one, since only the engine knows the keys.

## What failed

- The first version gave a gap at a new cluster's first start, in 3 of 60 seeds of the simulation: the rules were stored 1.5 to 2 s before any monitor took agents. The time before the first one does is now no outage.
- The verifier, the audit and the finds' checkers took a gap with no `nodes` to cover every node, so the new gap would have excused real misses. They now leave out the nodes that had joined.
- "An agent finds a monitor within 3 s of the outage's end" was wrong (container-4). Its patience grows with each failed round, to 6 s for each monitor that is mute. With two of five still frozen,
  3 of 4 JVMs joined 0.8 to 2.3 s after the gap's end, and a kill in between would have left no trace. A gap of 13 s would cover that, but would widen the gaps of all concurrency rules. Less patience
  would keep an agent on a loaded machine from ever joining. So a JVM that has not joined now also calls the other monitors in turn, for 1.2 s each (`SideCall`). All 4 then joined at least 1.3 s before the gap's end.
  A node that has joined does not, since its silence is a gap anyway, and an overloaded cluster would get more calls.

## Tests

The simulation's `RESTART` demanded no gap. It now demands exactly one closed gap for each restart, with `beforeJoining`, and its oracle lets no such gap excuse a violation.
`UnheardTimeTest` and `SingleFaultsTest` have the short pause, the long election and the JVM that is killed in one. `lab/finds/run container-1 kept-4` measure their outage.

## Cost

After a short outage, a rule about concurrency is under a gap for a window on each side, and a rule whose window only `until` closes back to its oldest open match. Their violations are still reported.

## What is left

An agent that cannot reach monitors which are up leaves no trace. Nor does one that is turned away while the ledger works and all other links between the monitors are down.
