# hooks-6f and hooks-6g: a stash that the handler's own code did not show

[Tentative steps](../../decisions/tentative-steps.md) have since replaced the design below.

**Found by** the examinations of [the look at a slow handler](hooks-6b-late-stashes.md).

| Id | How it showed | Cause |
|---|---|---|
| hooks-6f | A handler waited for 3 s, and had `java.beans` call `stash`: 20 false reports of 20 | The look took a library to call back only the lambdas and anonymous classes of the classes on the stack |
| hooks-6g | In a burst, a typed handler turned to another class's behavior, which made a stash and filled it: 6 false reports of 40 | Only the actor's own class was searched for `withStash`, so its hold ended before any look |

## Fix

A library can stash only through something that it was given. So the look now asks what the actor has given away.

- `Circle` finds the classes that may hold the actor or its stash: those on the stack, their supertypes, the class that made their stash, and each helper that they call and that names one of them. Other actors are left out.
- `Callbacks` finds what unread code could call there: stored lambdas, and each method that a library's type declares. The JDK and Scala's library can call those too, when they are given a function that was not made on the spot.
- `Loans` finds what was given to a library as an `Object`. A later call into that package may call any of its methods by name.
- `Stashers` follows the calls whose behavior is returned, and not those whose behavior is spawned.

## Tests

`SlowHandlersIT` has ten more handlers that stash, all seen failing, and two more that must give no gap. `StashersTest`, and `lab/finds/run hooks-6f hooks-6g`.
hooks-6f is now decided, and hooks-6g is under a gap. `LateIT` needs a stash that the look misses, so `StuckApp` now hides its stash in an array.

## Cost

- A handler that takes over 3.5 s and calls a library gives a gap, if its actor has given away something that can stash. It was decided before, rightly unless it did stash.
- A look reads the class files of the helpers. With the cores crowded, one took 12 to 51 ms, and a JVM's first up to 157.
- A typed actor's thread reads up to 32 class files, once for each class of behavior.

## What failed

| Try | Why not |
|---|---|
| Count every partial function on a `Throwable` as a callback | A `recover` that stashes, in another branch, gave a gap. Only a stored one counts |
| Take any class that makes a stash and names the handler's for its maker | A parent's callbacks gave its persistent child a gap. The handler's classes must name a `StashBuffer` |
| Count every call to a library, once the actor has been given to any | Not built. An actor that an injector or a gauge holds would have a gap whenever it waits for a database |
| Ship the step as provisional, and let the monitors wait | Not built. A hung handler must be reported within 10 s, so its code would still have to decide |

## Left (hooks-6h)

The kind is narrowed, and not removed. A hung handler and one that will stash differ only in code that has yet to run, and no reading of it covers reflection.
The look misses a library that gets the actor from elsewhere, or as a value whose type is only `Object`, and a callback that a class outside the circle has made.
`lab/finds/run hooks-6h` is expected to fail. hooks-6d and wary-5 are as they were.
