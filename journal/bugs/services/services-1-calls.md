# Calls as exits and entrances (services-1)

**Problem.** Order that passed through HTTP or gRPC was not seen: 40 false reports in 40 verdicts for each of the three libraries. Now there are 40 suspects, and all 40 races are still reports.
`lab/calls/run libraries` tries 14 pairs of client and server, Play among them, since a call is a false report unless both of its ends are recorded.

## Where to record

| Place | Chosen | Not chosen, and why |
|---|---|---|
| A handler's future | The server gets a future that waits for the exit | A callback beside the server's own: they run in any order, so the bytes could leave first. The renderer: it runs in the connection's interpreter, which is after every earlier request |
| A pool's response | A stand-in for its promise, which completes on a new strand | The pool's interpreter: it put each response after all earlier callers, which hid races |
| The JDK's streamed bodies | A stand-in for the subscriber | `Stream.schedule`: it loops, so an entrance at its start can be earlier than a chunk's exit |
| gRPC's callbacks | A strand each, after the one before | The executor's thread: with a direct executor it is the connection's, and would order all calls |

A response also joins its own request. That order was decided before, and must not become a root.

**Failure.** The first woven class of `java.net.http` could not be loaded: the JVM lets a module read the agent only after defining such a class. The agent now adds that edge itself.

## What a caller of third parties loses

The share of races that are suspects and not reports, as `through` / `caused by`, of 600 each. All runs shared a busy machine.

| Flows | At first, all mixed | With both changes |
|---|---|---|
| One request, one call | Not run | 0% / 0.3%, and in a second run 0% / 0.2% |
| Two requests, one call each | 0% / 0.7% | 0% / 0% in three runs |
| A further call follows the match | 100% / 27% | 0% / 1.2%, 0% / 3.5%, and mixed 0.2% / 2.3% |
| Two calls at once | 70% / 60% | Mixed, 15% / 2.7% |

The first run's rule said `through Shipment`, and the later ones `through Shipment(k)`. The two changes were not measured apart.

1. **No skew within a node.** A handler calls out within a millisecond of its request. With the clocks' error allowed for, its own response could be that call's answer.
2. **An answered request is no later entrance.** Before, one notification fitted every request that the service took afterwards. A status of 408 or from 500 on does not count, since a proxy that gives up may have passed the request on.

**A wrong guess.** We expected the request's time on each response to be enough.

**The aim of 1% is missed in the last two rows.** What remains takes two guesses. The match's response may be another flow's answer, which causes a request, which may be the trigger's. Each step is possible by the clocks, and hosts prove nothing.
In the last row the guesses mostly contradict each other: one call's request is taken for an entrance whose response is taken for another call's answer. A search that kept a request and its response together could rule that out. It was not built.
These two paths were worked out from the rules, and not traced in the runs.
