# Actors whose id is unknown

## The problem

The engine answers yes, no or unknown about order, but it compared actors' ids with `equals`, and an id that it could not read was one
more value. That gave four wrong answers, each reproduced in `ActorIdTest`:

- An id lies in the first record of its actor's epoch, which expires up to 2 s before the others. `through Shipment(s)` then turned back at the
  right shipment and said no. This made the 16 false reports that were seen under overload, where the step log is seconds long.
- A node with no hash key sends no ids, so all its customers became one entity, and a chain got a link that never existed.
- Their steps were counted under that one address, so a step window never closed.
- Adding `hash actor` gave an entity a new identity, and its earlier incarnation looked like another actor.

## The options

| Option | Why not |
|---|---|
| Send a code of the plain id beside the hashed one | A code with no key is undone by trying every customer number, which is the leak that hashing prevents |
| Always identify entities by a keyed hash | Most fleets have no key, the code changes with the key, and each entity would cost an HMAC in every epoch |
| Have a node with no key declare a lasting loss | Safe, but it leaves every rule unchecked, also those that name no hashed actor. It does nothing for expiry or a new declaration |
| Tell the engine when the hashed kinds change | Nodes take a plan at different times, and an engine that replays does not know the earlier plans |

None was measured. We chose to keep what is unknown as unknown, and narrow. Each role carries a code of its plan's hashing. An entity with no id
is an actor of its own. A hand-off may be hidden only between two events that enclose a start or stop with no id, or starts and stops under two
codes. Even then a search says no if it has seen the later event's whole past, and that past meets no entity's start.

The price: an entity that passivates across a change of `hash actor` leaves a gap, where an identity apart from the id would give a verdict.

## Wrong guesses

- We meant to note the form of ids by kind. A kind declared by name can hash some entities of a type and not others for ever, which would have been a
  gap in a run with no fault. So the code belongs to the plan.
- We first told entities with no id apart by their first record, as plain actors are. The format sends none for entities, so they were one actor again.
  The test caught it.
- The report that ended "because there were 0 Confirm events" had the same root: the match's record was there and its actor's id was not.

## Ids whose kind is not known yet

Two names still left in the clear under `hash actor`, and `FootprintIT` showed both: a child that another node deployed, whose parent's kind this node cannot see,
and a typed actor that sends, or spawns, before its set-up makes the behavior that names its kind.

| Option | Verdict |
|---|---|
| Tell users to declare such kinds by name or path | The first answer. It leaves a default that leaks |
| Hold the records until the set-up ends | The ring has one order, and a set-up may block |
| Send the parent's kind with the deployment | It needs a new entry in Artery's frames, and a peer with no agent sends none |
| Withhold the id while the kind is in doubt, if any kind is hashed | Built. A rule that binds such an id gets a gap |

A kind is now final when the set-up ends. An actor with a stash could change it during its first step, after its id had left.
One incarnation of a persistent actor may now be withheld and the next not, so every identity is keyed while any kind is hashed. Otherwise they would be two actors.
