# last-1, last-2 and the rest of connectors-3: a set-up's kind was guessed

[Tentative steps](../../decisions/tentative-steps.md) have since replaced the long waits below.

**Found by** the examination that tried to break the [fix of connectors-3](connectors-3-kinds-and-ids.md), which caused the first two.

| Id | How it showed |
|---|---|
| last-1 | A set-up sent, and then called a `make(context)` that a subclass overrides. 10 of 10 reports on the base's kind were false |
| last-2 | A set-up in the actor's own companion sent, and then branched or called `start()`. 20 of 20 violations lay under a gap |
| connectors-3 | A behavior that was made by reflection had its factory's kind for its first events |

**Cause.** A send needs its record's id at once, and the record held the actor's kind. So the kind was read from the set-up's bytecode, which cannot be done in general.

**Fix.** The record takes its slot at once, with all the fields that any kind would need, and is [held](connectors-6-records-that-were-owed.md). When the set-up has shown the kind,
a later slot amends it, and the sender gives it that role. `EarlyRecords` does this.

The forecast now matters only for a set-up that throws before it makes its behavior, or that takes over 2 s. It resolves an overridable call on the objects that the set-up has captured, and otherwise gives no kind.
It also gives none for what reflection makes. A record that leaves with no kind, and that a rule may need, is a loss in that same batch.

| Not chosen | Why |
|---|---|
| Only make the forecast more careful | Each factory that it cannot read would still give a gap in a healthy run |
| Drop the forecast | A set-up that throws, or that waits long for a database, would lose the kind that it has today |
| Buffer the records in the application | Other nodes' records name them by their place in the ring |

**Test.** `KindsIT` (five cases seen failing), `HoldTest`, and `lab/finds/run last connectors-3`.

**Cost.** A record that must be amended takes a second slot, which is shipped as a blank. A set-up's send has a record and its fields if a rule names that message for any kind that the actor could get. No format changed.

**Left (hooks-6d).** A set-up that takes over 2 s and hides its kind gives a gap. Its forecast can also be wrong, if it calls an overridable factory on another object than the one of that type which it has captured.
