# Free names: wildcards, and ends that the agent has forgotten

**The problem.** Whoever [finds a name free](finding-an-actor-gone.md) comes after its last actor's end. The agent's memory is fixed, so it knows only the last 8,000 to 16,000 ends, and those by a hash of the path.
After 40,000 other ends a parent was falsely reported (mix-1b), and so was whatever followed a wildcard's empty answer (gone-3b). The second script demands a verdict, so a gap is no fix.

| Option | Why not |
|---|---|
| Keep more ends | It leaks in any application with an actor for each request. Room for 16,000 in each table had failed `FootprintIT`'s 2 MB |
| Keep the names, and try wildcards in the agent | A string for each end, and one look under a busy parent would write thousands of waits. It does not help with forgotten names |
| An unknown cause | It has no node, so it weakens every search in the fleet that spans its time |
| Put the finder after all ended children of that parent | It hides true races between children |
| Record a name only when the agent forgets it | Small applications would write nothing, but wildcards need the recent names too |
| **Record each end's name, and let the monitors look it up** | Chosen. Only this one was built |

## How it works

Each end writes a `NAME_FREED`. A finder that the agent cannot answer writes a `FOUND_FREE`, with a path or with a parent and a pattern, and with the clock of the latest end that it may stand for.
`Graves` keeps that clock for 512 groups of parents, in 24 KB. A parent of whose group nothing is forgotten writes nothing for a new name. A search whose first event is later than that clock ignores the record, so ordinary races
ask nothing more on that side. Otherwise `FreeNames` fetches the other side by key, with the `KeyedRecords` that journals and crossings use.

Three details were changed before any was run.

- **The name is a strand of its own.** As an aside after the stop it would be an entity's last record, which the hand-offs take for a sign that the incarnation lives on. Before the stop, the stop would not precede the finder.
- **Records are found by a bucket, and not by their code.** Codes and names are hashed while any id is, so they change with the rules or the key, and a look-up would miss in silence. Journals answer that with a loss for the whole fleet.
  A bucket is 24 bits of the code under a salt that never leaves the JVM. It stays the same, and a pair whose codes cannot be compared is a doubt for that one search.
- **The forward side must cross too.** A search may say no once its sides have passed each other, so it asks for the finders of each end that it has reached. That waits until the sides have passed, as for a journal's writes.

## Cost and limits

- One more record for each actor or message adapter that ends, and one for each spawn with a name once its parent's group has a forgotten end. Neither was timed. `FootprintIT` passes with its limit unchanged.
- While any kind is hashed, a wildcard other than `*` cannot be tried, and a verdict that rests on one is unchecked.
- One look-up takes in at most 50,000 records for a key, shared among its slices. Beyond that the order is unknown.

**Tests.** `FoundGoneTest`, the scenes `wildcard` and `earlierNamesake`, and the property test's `FORGOTTEN_ENDS`, in which no end is named and three buckets serve all names.
