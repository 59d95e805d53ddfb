# A send's own line

## The problem

Lines came from reading the stack: 32 times, and then once in 10 to 160 s. Under load a report said "usually", and listed the lines of other sends. That is the wrong line
exactly when it matters, since a bug's branch is rare. A `persists` had no line, and nor had a send that no rule names, which most forks are. On Eclipse Ditto no report under `through` had any.

## Finding the line

| Option | Outcome |
|---|---|
| Read the stack at each named send | Microseconds for each, and rules name a quarter of all messages |
| Read it always for the classes that earlier reports show | The same cost, on the busiest path, and a bug's first report has none |
| **Rewrite the application's calls, so that each notes a number for its line** | Chosen. It is exact at any rate |

[An earlier entry](reports-that-explain.md) ruled the last one out, since every class would be parsed. Only a class whose bytes name the framework is, and finding that is three searches of a string.

The number is noted before the call and cleared after it, and the first send between takes it. A call that only asks for something later, such as `pipeTo`, `persist` or a timer's start, notes a negative one.
No send takes that. It is kept with the callback, the effect or the timer, and noted again when that runs. A `finally` would need stack map frames inside the application's own `try` blocks.
So a call that throws leaves its number, and each step and callback clears it as it begins.

## Sends with no record

A named send has its line in its record's shape, which a batch spells out once. A send that no rule names is only an index in a stamp.

| Option | Outcome |
|---|---|
| A record for each send | About half as many records again |
| A table of one line for each kind and class, and a record for sends from any other | `replyTo ! Ack` is often written in many handlers, and all but one would pay for ever |
| The line's place in a table as the low bits of the stamp's index, with the table in the role | Each send has its line, for about 4 bits. But each node's tables differ, and grow as it starts. Monitors number roles for good, up to a million, which a fleet that is redeployed daily would reach in weeks |
| The same with the table as a notice in each batch | Every record that answers a question would carry a table |
| **An aside before the send, while its line is seldom used, or once a report has shown it as a fork** | Chosen |

These were weighed on paper. A line has credit for 100 asides, which comes back at 10 a second. One that runs out rests for 4 s, so a busy line costs one record in 4 s.
Tests, staging and rare branches thus have every line in their first report. An aside and not a send's own record, since searches, stories and the verifier already pass over asides.

Each monitor reads the forks of the 64 latest open groups from the ledger, and tells its agents. That needs no new stored data, and ends by itself when a group is resolved.

## What a message pays

One actor sent 1,000 messages in a loop, 1,200 times, beside a real monitor. These are nanoseconds a send: the 5th percentile of the rounds, in each of three JVMs on 3 cores of a busy machine.
Each "after" also has the other changes of that hour.

| A send that | No agent | Before; after | The same, a quarter of an hour later |
|---|---|---|---|
| A rule names | 21, 24, 23 | 152, 159, 154; 165, 155, 156 | 148, 149, 135; 130, 121, 136 |
| No rule names | The same | 58, 73, 72; 81, 78, 75 | 54, 53, 46; 47, 44, 48 |

So the cost is within the noise of about 10 ns. `bench/run agent-cost` could not tell it either: its `MESSAGE` added 130 and 239 ns before, and 113 and 198 after.
That is a busy line. An application with many lines that are each seldom used pays in records: on Ditto at 20 requests a second, about 28 of a request's 222 are such asides.
One credit for the whole node would bound that, and is not built.
A persistent actor's message allocates 8 bytes more. What the weaving adds to an application's start was not measured.

## Calls that are not woven

At first these lost the lines that the stack had given them: a request to an HTTP client, a Kafka record, `ref::tell`. No test saw it, and an example's output did.
Weaving each client's calls would need a list of them. So a send with a record and no site reads the stack, on the credit of one more line. Four looks in a row that find nothing make that line rest.

The same output showed no line for a `pipeToSelf` of a plain value. What travels is a completion, and the actor makes the message from it later.
So that one completion takes the line, and the framework's wrapper keeps it for the case that a rule names the message's send.

## Helpers

Real code asks through a helper, such as Ditto's `AskWithRetry`, so every fork had the helper's line. Marking each call that passes a reference would miss a helper that keeps its reference in a field,
and a helper that throws would leave its mark. So the stack is read after all, but only on a line's credit, and not for a line in the actor's own class.

**Wrong guess.** That the short path could ask for an aside, fail on a full ring, and leave the rest to the general path. Both then paid for it, and `ShortStepTest` saw their bytes differ.
