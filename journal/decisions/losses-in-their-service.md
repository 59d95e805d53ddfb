# Losses that stay in their service

## The problem

All nodes that have run an entity or a persistent actor count as related, since a journal needs no message. So in a fleet, any team's dead JVM left every team's triggers unchecked.
Concurrency and `until` counted even a batch job's death.

## Options

| Option | Finding |
|---|---|
| Take two services to share no journal | A guess. One shared database gives false reports |
| Let the operator declare which services share one | An assumption that nobody can check |
| **A set names the services whose events it matches** | Chosen. That changes what a rule means, so it assumes nothing |

## What a lost node can still hide

Its events match no pattern, so no absence is in doubt, whatever joins it to the trigger. But it can lie on a path between two events that were seen.

| The lost node | A path through it |
|---|---|
| Is associated with the trigger's node, by any chain | Can pass anywhere. The loss counts for every denial of an order, as before |
| Is not | Must leave the associated nodes by a write or a crossing, and come back by a crossing or a recovery |

So a search notes whether its forward side has a way out, and its backward side a way in: a record on a node beyond the associations, or a recovery that no write explains.
It denies the order if a side has ended with none, or if the sides have passed each other and neither has one. Ties by association are therefore kept apart from those by hosting.

A dead node's lost writes are recovered by its successor, and look like those of a JVM with no agent. That proof used to be one time for the whole fleet, which would have undone all this.
It is now kept by the node that recovered.

## Where the service is written

In each role of a batch. A record then matches the same on every monitor, in late passes and in archives, whatever the roster knows by then.
The writer saves it with its open steps, so whoever ships a killed JVM's ring gives those records the same.

## Wrong guesses

- That a way in is enough to give up. A persistent entity that starts for the trigger always recovers, and a journal's dates are coarse, so nearly every such violation stayed unchecked. Following the earlier event to its end settles it.
- The property test first called 7 of 400 cases wrong. In each, a key's history began on another service's node, and so was rightly unknown.

## Tests

`SCOPES` in the property test draws services, and demands every verdict beside the death of another service's host. Its runs have no journal that two clusters share, so `ScopedRulesTest` has those paths, and `rules/scoped-loss.py` real JVMs.

None of 1,500 such cases failed. Five mutants fail 1 to 25 of 100 cases, and four more fail `ScopedRulesTest`.
A tenth, which skipped the test for an association, changed nothing: an associated node's own loss already puts the associations in doubt.

In that find, with one JVM of another service killed and one frozen, the set with a scope had 30 of 30 violations reported. The same rules with none had all 30 unchecked.

## Limits

- All checking still waits 8.4 s for any node that falls silent.
- Agents of every service still read the fields that any set names.
- A peer with no agent, an outage of the monitors, and a rule that has been removed have no service.
- A JVM that dies before its first batch has not told its associations, and so counts for orders.
