# What the framework sends in answer

## The problem

A framework actor passed a stamp on only with the same payload. All else that it sent had "no past", which proves absence.
So a correct `Update`, `UpdateSuccess`, confirmation was reported under `must cause` 6 times of 6, and `Changed` on another
node under `preceded by` 3 of 3. The choice had been deliberate ([agent-hooks.md](agent-hooks.md)): it kept listings from
being gaps. It was the wrong way to fail.

## Options

| Option | Why not |
|---|---|
| Give every such message an unknown past | One line, and never false. But an unknown cause puts every search across that moment in doubt, on all nodes, so each `MemberUp` and each passivation would cost gaps in a run with no fault |
| Put the request's stamp on the answer | It costs no record. But a chain would show the asker sending `UpdateSuccess`, and `Changed` has no request in hand |
| Record all framework actors as actors | Regions and shards would order unrelated events, and gossip would be recorded in every run |
| **Relays answer from a strand; services are actors from the first message with a past** | Chosen |

The first three were ruled out by reading the engine, and were not built.

A relay's strand receives the request and sends the answer, so two requests stay unordered. A service's ordinary step is
opaque: it orders, and its causes are unknown. For a request that is known to be answered at once it writes an aside, which
the engine follows. So the engine needed no change. The list of such requests errs safely: a missing entry gives a gap.
The two reproductions now have 33 of 33 and 36 of 36 verdicts right, with none unchecked.

Three things must not carry a past, or one request would be recorded for ever: a relay's set-up (extensions are often started
from a step), a framework actor's timer, and a stream's TCP connection (Artery and HTTP use the same connection actors).

A busy replicator orders unrelated keys, as any shared actor does. An order for each key would be sharper, but gossip
carries many keys in one message, and a stamp has room for one past.

## Persistent actors

| Option | Why not |
|---|---|
| A table in the agent from persistence id to the last write's stamp | Exact in one JVM, but it grows with every id, and any recovery on another node is a gap |
| Store the stamp with the event | It changes the application's data |
| Make it an entity whose id is the persistence id | Rules that bind the actor's name would change their meaning |
| **A code of journal and id in the actor's definition, with an entity's order** | Chosen |

The id is known only after set-up has begun, and set-up may have sent. Then the actor has a second start that no rule sees.
On one node the engine orders incarnations by their record numbers, which is false for two that live at once. So the agent
leaves the second of those unjoined, with an unknown past.

A journal is known by its plugin and its actor system's name. Its settings would be more exact, but they may differ between
nodes that share one database. Two systems with different names and one database are therefore taken for two journals, and
two with one name and two databases for one.

## What was examined

Pekko 1.7.0's source was searched for its actor classes, system messages and death notices, and the hand-overs below were
read or tested. `AnswersIT` has the cases. On the earlier agent, 29 of its 32 failed.

| Place | Hand-over | Decision |
|---|---|---|
| Replicator, aggregators, both receptionists | State, gossip, a flush timer | Services. An aggregator's time-out is caused by its request |
| Cluster daemon and event publisher, singleton manager, `registerOnMemberUp` | State, gossip | Services |
| Heartbeats, failure detector, `Cluster.state` | Shared variables | Not seen |
| TCP and UDP connections, DNS | A selector thread | Services, unless a stream uses the connection |
| Mediator, topic, region, shard, routers, guardians | Acks, queries, `Passivate`, `system.stop` | Relays that answer |
| Idle or over-limit passivation, an entity's factory | The shard's own decision | Roots: a shard orders nothing |
| Backoff supervisor | A timer between a child's end and the next one's start | The one framework timer that keeps a past |
| Event stream | A loop over subscribers | One send |
| Other event buses | The application's code takes the payload out | Left as one send for each subscriber |
| A watch after the end, `gracefulStop` | Dead letters make the notice on the watcher's thread | The dead actor's last stamp, or unknown if its cell is gone |
| A removed node's actors | The watcher makes the notice | Unknown |
| A parent's stop or restart | It waits for notices that are no steps | Ordered after each |
| `Failed`, `Recreate`, `Resume` | System messages with no stamp | Ordered, and no cause |
| `AtLeastOnceDelivery` | One timer repeats all deliveries, so each had the first one's cause | Caused by its own `deliver` |
| Reliable delivery | Buffers | Opaque actors, as before |
| Journal, snapshot store, recovery permits | Futures and a resequencer | Transport, as before |
| Persistence queries, replicated event sourcing | The database | Not seen |
| Ask time-outs, `after`, `retry`, breakers, coordinated shutdown | Timers, futures and tasks | Continuations |
| `ManualTime` | Another scheduler | Hooked like the default one. Advancing the time orders nothing, as real time does not |
| Connectors, projections and other libraries in the framework's packages | Not read | Services, the choice that is never false |

A wrapper such as `Behaviors.setup(context -> inner(context))` stays the actor's kind. Looking through the application's own
lambdas would rename every actor whose behavior merely holds a callback.

## A wrong guess

The agent now joins the monitors from a hook on the first actor system. The test that breaks every hook then found a JVM
that never joined, and so was no gap. A failed hook now joins too.
