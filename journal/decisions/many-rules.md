# Any rules, and not only the twenty

## The problem

The witnesses were fitted to the reference rules, and each `where` was tested for each record. Two new files beside `reference.rules` show both.
In the engine alone, at 200,000 messages a second over 40 s (seed 72), in the third 10 s of one run each:

| Rules | ns a message, before | After | Questions, before | After |
|---|---|---|---|---|
| The 20 reference rules | 1,680 | 1,400 | 16,574 | 16,571 |
| Those and the 80 of `narrow.rules` | 3,380 | 1,660 | 16,622 | 16,567 |
| The 20 of `other-shapes.rules`, with twice the triggers | 3,870 | 1,920 | 416,292 | 3,049 |

"After" has other work too, such as the quick visit. A hundred rules cost 2.0 times the reference rules, and now 1.2 times. They have only a tenth more triggers.
A hundred rules that each trigger for every flow were not measured, and must cost more.

## Conditions

| Option | Finding |
|---|---|
| Evaluate each condition on unboxed values | Still one test for each rule, and a second copy of the language. Not built |
| A hash table from a literal to its rules | It serves `==` alone. Not built |
| **Ranges for each subject** | A pattern is split into demands, each of which compares one subject with constants. All rules' constants divide that subject into ranges, and `Condition` itself is asked once for each range. A record takes one binary search for each subject |

A subject is a value, whole arithmetic on values such as `s % 101`, or a value's 64-bit code for `==`. `Route.bind` still gets what that leaves open: unreadable values, the order of texts,
arithmetic on fractions, and an `or` of two subjects. The other demands of such a pattern still rule it out first.

By itself, under the hundred rules, linking went from 1,071, 968 and 1,143 ns to 641, 618 and 764. `RouteTableTest` sets the table against `bind`.
Its random cases caught seven of eight mutants, and the truncated quotient got a case of its own.

## Witnesses

Each was switched off by itself, under `other-shapes.rules` with `--hop-delay 20` (seed 75), in three rounds of four JVMs side by side.

| Variant | Questions | ns a message |
|---|---|---|
| All three | 20,822 | 1,900; 2,180; 2,270 |
| No **names**: a cell tells its senders' kinds, for `through Bank` | 417,525 | 3,160; 3,660; 3,930 |
| No **waypoints**: cells that no rule needs stay for 3 s, since a witness leads through them | 129,735 | 2,060; 2,350; 2,490 |
| No **first effects**: a receive carries what its step told the actor whose id is the key | 12,792 | 1,760; 2,320; 2,330 |

- **First effects first made this set worse.** Other rules' cells proved the same order by luck, and a cell with that witness tried one more kind of search before the usual one.
  Without that try the questions are 9,584. With the rule `slot-sought` alone, first effects take 483,895 questions to none, and 4,870 ns to 820.
- **Names first raised the state from 108 to 144 MB.** A cell whose walk left its slice kept room for six senders, and so did one that had no parent. With neither, it is 121.
- **Waypoints take a fifth more state.** So they are kept only for a clause that has missed them over 20 times in a second, and then for 5 minutes.
- A sender's kind as 16 bits of a hash would have fitted into today's words. Two kinds with one hash would then hide violations for good, so it takes 64.

## Tests

Mutants that admit every sender, or every cell, outlived 200 wholly random cases. `WitnessesAgreeWithVerifierTest` catches both.
A mutant that dates a first effect too early outlives that test, and fails 2 of those 200 cases. With waypoints always on, 350 random cases showed no new fault.

## Limits

[Witnesses on demand](witnesses-on-demand.md) has since removed the first and the last.

- A correct flow still needs a search where its order passes from one step of an actor to a later one, and that actor is neither the earlier event's, nor its receiver, nor the key's own.
- A cell lists at most seven senders, and a sender has one name. An actor with two kinds that different rules name may cost a search.
- Two events of one key on a path can hide each other's parent, if one has several keys. That is probably why `posted-amount` asks for 2% of its triggers with slow hops.
