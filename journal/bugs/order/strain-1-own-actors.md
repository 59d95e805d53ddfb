# `through` mistook which records are a persistent actor's own (strain-1, strain-1b)

**Found by** reading the fix for entities of another cluster, and at the same time by the examination of the verdicts under strain (strain-1). The test for that showed strain-1b.

| Script | Run | With 0f09c91f |
|---|---|---|
| strain-1 | Two members have local journals and one persistence id. The only path passes the trigger's namesake | 20 false reports and 20 silent misses of 20 |
| strain-1b | The path comes by the spawn of the trigger's own actor, whose set-up sends a message before it has a persistence id | The same |

**Cause.** `through` admits the two events' own actors, and told them by their identity alone. A namesake with another journal has the same one, and a set-up has another.

**Fix.** A search takes both kinds of record on trust, since it cannot ask in the middle of a step. `OwnActors` then proves each one on the path that was found. A namesake needs a hand-off on
that path, or a stop and a recovery between the two records. A set-up is followed to the identity that it went on with. An actor that fails is refused, and the search begins again, four times at most.
Witnesses no longer vouch for a persistent actor on another node.

Refusing every namesake was not chosen: a persistent actor that moves would have left correct flows unchecked.

**Tests.** The two `aPathMayPass...` cases of `PersistentActorTest`, seen failing, and both scripts.

**Cost.** A path through a namesake that shows no shared journal is unchecked, where it was guessed. One through a persistent actor on another node takes a search.
