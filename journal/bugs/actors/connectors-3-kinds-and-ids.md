# More wrong kinds, names and ids (connectors-3, -4, -5, -7 and -8)

**Found by** the examination of clients and connectors, under those ids.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| connectors-8 | An entity behind `ShardingConsumerController` had the id `consumer`, and its hashed id was in chains | The entity was handed down only through a backoff supervisor | It is handed down through the controller too |
| connectors-7 | A hashed entity's id was on the monitors' disks, as its supervisor's name | The framework's actors were described by name | They have no id while any kind is hashed |
| connectors-3 | What a set-up sent before `new Berth(context)` had the factory's kind | The record is written before the kind is known | The set-up's bytecode is read for the behavior that it makes (`Forecast`) |
| connectors-4 | A message class declared in a method never matched its name | The compiler's number was taken for the name | The agent and `rules check` both leave the number out |
| connectors-5 | A throw in `Props` or `postStop` was no `fails` | The actor was unknown until its constructor ran, and the framework only logs what `postStop` throws | The actor has the class that its `Props` name until then. `postStop` and `preRestart` are hooked |

The last fix also records what `Props` send while they build an actor (agent-7), if they name a class of the application's.

**The first try at connectors-3** was only to declare a loss when the kind changed. That left a false report for the factory's kind, and a gap in a healthy run.
The forecast follows constructors and methods that take the actor's context, and set-ups that are returned at once. It follows no other lambda, since that may be a child's set-up or a handler.
With several candidates the early records have no kind. It is checked when the set-up ends, and a wrong one that a rule would notice is still a declared loss.

**Test.** `KindsIT`.

**Cost.** A set-up that acts before it makes its behavior has its class file read once. Chains show no names for streams and other actors of the framework while any kind is hashed.

**Left.** The forecast could be wrong, or give up: see [last-1](last-1-forecast-kinds.md), whose fix holds the records instead.
The first forecast took the one class that it found where a set-up makes its `AbstractBehavior` only on some paths, and a script then got 10 false reports of 10.
A typed behavior that throws on `PreRestart` under its own supervisor is not a second failure.
