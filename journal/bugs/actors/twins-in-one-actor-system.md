# Two living actors of one entity in one actor system passed for one (judge-1)

**Found by** the test of the core's verdicts.

**How it showed.** An extractor gave each of 20 ids two shards on one node. All 20 races were missed with no gap, and `must not be preceded by` gave 20 false reports, each with a `same-actor` link between the two.

**Cause.** An entity's identity is its type, id and home, and the home named only the actor system. The monitors order the records of one identity by their numbers.

**Fix.** The agent keeps a code of each living entity. A second one gets another home of its system, which it announces as a member of the same cluster. The monitors already treat such actors as twins, whose order is unknown.
A stop frees the home. Beyond 512 homes an entity shows no id, so that no number ever meets a living one.

| Option | Why not |
|---|---|
| The shard as a part of the identity | One entity would be split whenever its shard function changes |
| Asking the region's other shards at each start | It needs no memory, but a start would cost as much as the node has shards |
| Telling them apart in the monitors | A slice's owner decodes with no state, and the first actor's start may be days old |

**Test.** `TwinsIT` starts 514 actors of one entity. The property test's `TWINS_IN_ONE_JVM` gives the monitors just these homes.

**Cost.** One entry in a concurrent set for each living entity, 56 bytes and its slot by the objects' sizes. An older agent has the bug until it is replaced.
