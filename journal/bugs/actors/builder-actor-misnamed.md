# builder-actor-misnamed, builder-entity-unrecorded: an actor of Java's builder alone had no author

**Found by** everyday situations from public bug reports.

**How it showed.** `Behaviors.receive(C.class).onMessage(...).build()`, with no set-up around it, gave the kind `BuiltBehavior`: 20 false reports and 14 or 15 misses in 90 verdicts.
As an entity it had no steps at all: over 40 false reports in 96. There was no gap.

**Cause.** The search for an author looked into Scala lists, and the builder keeps its handlers in an array, in all four tested releases. No test had used the builder without a set-up.
Two defaults then made a silent fault of that. An actor with no author got the framework's class as its kind. And sharding's wrapping lambda counted as the author where nothing was found inside it, which made the entity a relay.

**Fix.**

- The search looks into arrays of handlers, and a framework's lambda that holds a behavior is only ever a wrapper.
- With no author, an actor is the application's wherever it lives, and its kind stays pending for good. Each event that a rule could name under some kind is a gap, and `through` is unknown there.
  Only `ignore`, `empty` and their like, which run no code, keep the framework's class.
- Handlers may come from several classes, by a shared builder or `orElse`. The first one used to win. Now the author is the class whose code builds the behavior, and of several such, the one that uses another. Otherwise the kind is unknown.
- A case's predicate and a persistent behavior's empty state are looked at last, since they may be another class's functions.
- `AbstractMatchingBehavior`, of later Pekko, gives its kind as `AbstractBehavior` does.

| Other option, not built | Why not |
|---|---|
| Read the stack at `build()` | It is exact, but the functional style builds a behavior for each message |
| Give the actor the kinds of all its handlers' classes | An actor that borrows one handler from `Room` would be a `Room`, and give false reports |
| Keep the unknown kind only where a rule names a kind | The plan does not list the kinds of a `through` |

**What failed.** The first version gave no gap for an unknown kind. A typed step is written as tentative, and that path takes the kind for settled. Such an actor's steps are now written when they are sure.

**Tests.** Both finds, and [the roll call](../../decisions/roll-call.md).
