# Whole paths: ends below a wildcard, and in an earlier JVM

**The problem.** A [free name](free-names.md) is found by its parent's code, which holds in one JVM. That cannot find the ends that fit `/user/par*/worker` (attic-4), nor those in the JVM that had the address before (tide-3).

| Option | Why not |
|---|---|
| An unknown past | It weakens every search that spans its time, so each remote miss would cause gaps in a healthy run |
| The same codes in every JVM | Their buckets would need a common salt, and without one they give hashed names away |
| A record for each ancestor of an actor that ends | Several records for each end, and no help across JVMs |
| **One more `NAME_FREED`, with the whole path as its name** | Chosen, and the only one built. The monitors and the formats are unchanged |

Paths of one depth at one address form a group with one bucket, which says nothing of any name. As pattern and path have the same number of slashes, no star can stand for one.
The text begins with a code of the actor system, so a pattern can ask for this system or for any. A finder for earlier systems gives the time at which its own took the port, and a search that begins later ignores it.

A look-up by local code, with no uid, asks only its own system. Replicas that each have a loopback address would otherwise be taken for each other's predecessors.

## Cost and limits

- One more record for each end in a system with remoting, and elsewhere for each actor below the top level.
- One more record and a walk of the stack for each message from a peer that finds nobody, except late replies to asks. None of this was timed.
- A group shares the limit of 50,000 records for one look-up. Beyond it the order is unknown.
- While any kind is hashed, another end in the group can leave such a verdict unchecked.
- Two systems with one name, host and port are taken to follow each other, even in separate networks that report to the same monitors.
