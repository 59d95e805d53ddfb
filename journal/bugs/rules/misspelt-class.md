# A misspelt class held for ever, or reported correct flows (misspelt-class, connectors-17b)

**How it shows.** `never any sends Refnud` held for ever, and `must be preceded by any sends Akc` reported every flow. `rules apply` only warned, and only once the catalog had entries.
The same held for a kind, for the class in an `actor` declaration, and for a kind after `through`.

**Why refusing the file is no fix.** Rules are applied before the application starts, a class may come with the next deploy, and a service may be scaled to zero. Only the running system can say that no JVM has the name, and only for now.

**Fix.** A name is unknown until some JVM has had it. While a slot needs an unknown name, `Coverage` gives the doubt that it gives for an unreadable event, so that no absence is shown.
A rule whose `when` is misspelt has no trigger to doubt, so the leader keeps a gap open for it (`UnknownClasses`).

| Who says that a name is known | Why |
|---|---|
| A node, in its batches (`FoundNames`) | It comes no later than the first event. Through the catalog it comes a second or two later, and the first verdicts of every healthy run would be gaps |
| The ledger, to which the intake passes that word | It outlasts the node, the log and the checkpoints |
| The catalog, which the leader reads once for each new name | A service may have ended before any rule named its class |

| Option | Why not |
|---|---|
| Take names for known until a node says that it lacks one | After a restart of the monitors, the seconds before that word is repeated would give false reports. Unknown is the safe default |
| Announce an unreadable event in each slice, as for events that are never recorded | That doubt is dated, and stays for as long as a window reaches back. A class that is deployed later had no event before, so the doubt must end for the past too. It is therefore a mark on the slot, and in no checkpoint |
| Count only the application's classes, as `gate --strict` does | `never dead letter Terminated` is right, and would have a gap for ever. The price: a misspelling that is the name of one of Pekko's classes passes. [That cannot be known](../../decisions/what-cannot-be-known.md) |
| Count only those of the framework's classes that are messages | Any object can be sent, so this would be a list of exceptions. A slip to `Failure` or `Ack` would still pass |
| Count a kind only once an actor has had it | `must be preceded by Payment sends Ack` would be a suspect just when no payment ever started. So a class of that name counts, and so does a shard region's entity type |
| Have each agent send all its class names | Tens of thousands, for one case: a class that was never sent, of a service that ended before the rule came. That case stays a gap until the service runs again |

**A plug-in's class** is on no class path, so a right rule on one that was never sent kept its gap for good. A JVM that lacks a name now also looks among its loaded classes, after 1, 2 and 4 s and so on, and then each minute.

**Services start apart.** A JVM that lacks another service's classes opens the gap after 5 s. At first it only closed when the class came, as checked with nothing left. So `lab/services`, a healthy run whose services start in turn, had a gap.
Until the class comes, nothing tells a late service from a misspelling, and a longer wait would only move that line. So the gap is now withdrawn afterwards, which counts as no deletion.
`gate` also passes over the gaps of single triggers that showed no suspect, since a build's modules run one after another.

**A refused node has told nothing.** After an upgrade, the old nodes counted as JVMs that lack each name which the catalog did not show. `lab/check upgrade` found it, since 0.7.0's simulator cannot read the new cause. A running node now counts only once this leader has heard it. What is replayed just after the upgrade can still get that cause, since the ledger has no names yet: it errs towards a gap.

Two cases of `GateIT` misspell a class. They now demand its gap as well.

## connectors-17b

The catalog knew only an actor's own class, and whether a declared kind had fitted under any text. Now an actor's start lists its supertypes, and a declaration by class is compared with those and with nothing else.
A declaration by name or path cannot be checked before it has run, whatever its kind's past.

**Tests.** The find `misspelt-class` has twelve places for a name, a later deploy and a service that has ended. `UnknownNamesTest` and `CatalogCheckTest` are the quick ones.
