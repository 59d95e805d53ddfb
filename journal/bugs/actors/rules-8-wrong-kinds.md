# Actors got the wrong kind (rules-8, rules-9)

**Found by** the examination of the rule language, rules-8 and rules-9. Generated subclasses were one of that examination's leads.

**How it showed.** Rules missed the actor, and its id left in the clear although its kind was hashed.

| Case | Cause | Fix |
|---|---|---|
| A typed set-up throws, and succeeds after a backoff (rules-8) | The kind was final at the end of the first turn | It is final once a set-up has succeeded. A hook on the supervisor's restart says that one runs again |
| A partial function or anonymous class in a nested Scala object (rules-9) | Only `Outer$Inner` was looked for, and such an object has only `Outer$Inner$` | Both are tried, and then each enclosing name |
| A subclass made by Guice, Spring or the like | Its own simple name, a number, was the kind | A synthetic or hidden class, or one that is named like a member of its superclass and is none, stands for that superclass |
| A class written inside a method | The compiler's number was the kind, or part of it | The number is left out |
| A set-up sends or fails before it makes its `AbstractBehavior` | That record has the kind of the class in which the set-up is written | If a rule reads it differently under the final kind, a loss is declared back to that time (`EarlyEvents`) |

A classic actor whose constructor throws was already right, since its class is learned before its own constructor runs.

**Not chosen.** Giving the early records an unknown kind would make a gap for every set-up that sends, though nearly all are written in the actor's own class.
Holding them back is not possible, since the message's stamp names its record.

**Test.** `KindsIT`. One run with Guice 7.0.0 and Spring 6.1.14 also gave both kinds, with hashed ids.

**Cost.** The loss for an early record comes when the kind is learned, so after a long backoff it names a time that `checkedThrough` has passed. A report that the early record
gave under its provisional kind stays.
