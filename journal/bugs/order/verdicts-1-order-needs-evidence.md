# Incarnations are ordered by evidence

This is about verdicts-1, verdicts-4 and verdicts-7, which the examination of verdicts under faults found, and leads-2, leads-3, leads-5, leads-7
and leads-8, which the examination of that one's leads found. K1 was known from the project's own journal.

## How they showed

| Id | The run | What was said |
|---|---|---|
| verdicts-1 | A frozen member is removed, and its persistent entities recover elsewhere | 15 false reports of 15 |
| leads-5 | A new cluster recovers entities while the old one, now idle, runs on | 20 of 20 |
| verdicts-7, leads-7 | A persistent actor becomes an entity, or an entity type is renamed | 20 of 20 |
| leads-2 | Two services each have an entity type `Order` | 20 false links |
| leads-3 | Two members each have a journal of their own | 20 false links |
| verdicts-4 | Both halves of a split brain run in one JVM | 20 false links |
| leads-8 | An entity started before the first rules, and has a twin | 20 false reports after 2 minutes |
| K1 | An entity's start was lost, and it restarts within 8 ms of a step | 11 to 14 silent misses of 40 |

## Causes

An entity was its type and id, and nothing else. So equal names joined actors that never met, and a new name cut an actor off from its journal.

Incarnations were found only by their starts and stops within the searched time. One that had neither there was invisible, and "no stop before
this start" was read as "no predecessor". The doubt came up only if the two sides of a search met on the entity, so the verdict depended on which side ended first.

## The fix

- **Homes.** A role now says in which actor system its entities run: a code of the system's name and data center, and a number among the
  JVM's systems of that name. Both go into the low bits of the identity. So "same identity on one node" again means "one order", and none of the
  witnesses had to change. Systems of different names have different entities.
- **Clusters.** Each system says which members it has last seen come up. Two that name one member are one cluster. A stop leads to a start only within a cluster. Between
  clusters of one name that never met, the order is unknown.
- **Marks.** The agent records an aside before each write, at the end of a recovery, and before a persistent actor's stop. Each has a code of the persistence id and sequence number,
  and a code of the event's `writerUuid`. A recovery follows the write that it read, as a receive follows its send. That needs no stop and no name, so verdicts-1, leads-5,
  verdicts-7 and leads-7 are decided, and not merely put under a gap. An actor that sends in the middle of its recovery gets a mark first.
- **Activity.** A slice's index lists each entity's last record in each piece. Before a search or a walk says no, it asks whether a namesake did anything before each start that it reached, or started beside
  any entity that it reached. That does not depend on the namesake's start, which may be old, lost or withheld.
- `HandOffs` answers all of this, for `Search`, `Related` and `Steps`.
- An old hand-off is still taken on trust where no overlap was ever seen, but only within one cluster. A node that has withheld an entity's start, or that has an entity with an unknown previous record, now counts
  as one that has lost a start (leads-8). `Residences` keeps a start's record in place of its rounded time (K1).

`IncarnationsTest` shows the engine's part, `JournalIT` the marks, and `ClusterLinksIT` the clusters. Rule tests give a twin its own home, so that they agree with a cluster.

## What it costs

- Batch format 3, which only adds to format 2. Archives are read as they are. Checkpoints change.
- A record for each persisted event, and two for each incarnation. An index entry and a catalog entry for each entity in each piece.
- A search that ends in no takes one more round if it met an entity.
- Plain entities have an unknown order across a restart of the whole cluster, where they used to be joined. So have persistent actors that move with nothing persisted,
  and namesakes on two local journals, although those could be told to be different actors.
- After such a restart, or when an unsharded persistent actor has moved, an old order is read from the archives. So it is after the first deploy of nodes that ran entities before the first rules.

Three runs each of 0.2.0 and of the code with these and many other fixes ran `lab/check pekko-moving`, `pekko-rolling` and `pekko-reference` side by side on 32 quiet cores. All passed, with 0, 0 and 10 triggers unchecked on both.
Together they took 2,585 to 2,637 s of CPU, where 0.2.0 took 2,440 to 2,603. The p99 delay of reports was 1.4 to 1.6 s in `pekko-moving`, where it had been 1.2 to 1.4, and 0.9 to 1.0 s in `pekko-rolling`, where it had been 0.7 to 1.1.
On four crowded cores `pekko-moving` is overload for both: 14% were unchecked with 0.2.0, and 31% and 55% with the first version of this fix. A search therefore now asks about writes only once its sides have passed.

## What was weighed and dropped

- Asking `Residences` whether a start overlapped. It knows only starts that it has seen, so after one lost batch a node would have been in doubt for the rest of its life.
- Keeping each persistence id's living incarnation in `Residences`. The forward side of a search has no persistence id to ask about, and a live writer could only have given a gap.
- Taking an association for membership. Two clusters of one name can be associated.
- Giving a second system of one name in a JVM a realm of its own. A system that restarts and rejoins would then have lost its cluster's entities.
- The marks' fields were first read as a message's are. In a real JVM they came out unreadable, because the agent's classes are on the boot class path and so count as the JDK's. Only `JournalIT` showed that.

## What is left

Snapshots and durable state name no writer, nor do some journals. If two stores are used under one actor system's name, and both have the same id at the same number, a recovery from one is put after
a write to the other. The agent rules that out only where its own JVM made the write and still remembers it, among 16,384.
