# Reports that explain themselves

## The problem

A new user's first rule was guesswork, and 0 of the demo's 70 races showed where the race began. The best clue to the code was a class's
name. Two groups with the same text held the demo's four bugs.

## A send's line

[Rewritten call sites](source-lines.md) have since replaced this.

A stack walk takes microseconds, and a recorded message well under one. Only the last option was built, and none was timed apart.

| Option | Against it |
|---|---|
| Walk the stack at each named send | Rules name a large share of the messages |
| Rewrite the application's call sites | Every class would be parsed at the start, and a send through a helper would still name the helper |
| Walk once for each kind of actor and class of message | With two lines that send one message, it names the wrong one with no warning |
| Walk the first 32 times, then once in 10 s, and mark the others (chosen) | Under load, most reports say "usually" |

So a test run has exact lines, and production has the lines seen so far. In the demo, at 300 messages a second, 1 of 16 triggers had
its own line. The line is part of the record's shape, which a batch spells out once, so a record is no longer.
An exception gives its class and line. Its text often holds users' data, and stays in the application.

## A send's recipient

The agent knows only a reference, which is often a shard region or a router, and its name would need the rules for hashing a second time.
The monitor instead asks the send's own slice and the next for its receives, beside the questions for the chain. That names the real
actor. The price is that a message which nobody received has no recipient.

## The words

Whether a match was concurrent could be settled by two more searches, for a report that is due in 10 s. We ask for none.
"Before" and "after" come from the chain's links, and "concurrent" only where the verdict has proved it. The rest is said to be by the clock.

Our first fork was the latest common event by time. The verifier found cases with tied clocks where it was not the latest. Going by the chain's
links left about one in a million, since an actor's own order is not among them. So a search now decides, but only between candidates whose
clocks tie or could have fallen, and which no links order. The verifier also found that a report which had gained three matches dropped a fork's link.

An entity whose id is withheld gets no fork: its records are not known to be one actor's. One that was hashed in mid-run got none either, in
19 of 700 such cases. Its records still name each other, so the fork is found by following up to 200 of them. Past that the chain is incomplete.

## The rarest short chains

Each of these failed a few random cases in a million, or was found by reading beside one that did.

| The report lacked | Why | Now |
|---|---|---|
| `no outside order` | Roots were sought by a second walk, which stopped at an old wait where the chain went on | The chain's own walk finds them |
| The same | The root lay past the chain's end, and an assumption cannot be added later | A cut counts as a root. The report may assume more than it needs |
| An unordered match | A second visit forgot which events were related, and those took the three places | They are looked at again |
| A later match, in a crowd | A late pass had three nearer ones, which the stored report could not gain | A late pass, or a crowd of up to 256, also shows the first three after the verdict |
| An added match's fork | The trigger's causes were gone by then, but the report stays complete | The match is marked `causesCutShort` |
| An actor's steps | Their search was given up, and the chain claimed to be complete | It does not |

Letting every crowd's report grow by three would need no case for late passes, but would double a hot key's reports with other requests' events.
So a larger crowd grows by three only [around a takeover](../bugs/gaps/crowd-at-a-takeover.md).

## Groups

The trigger's last causes are the same for all four bugs. Adding how the match stands still left two together, which differ only in who
heard the ack. So the recipient's kind counts too, but not for a later match, which may be reported before anyone has received it. A late match
arrives after the report is stored, so a report moves to another group when it grows.

A short demo still often shows three groups, and we first took that for a fault of grouping. The fourth bug tells its ack to a busy ledger,
whose traffic mostly puts the two events in order, so the rule truly holds: 1 of 30 reports in a run of 100 s was of that kind, in a group of its own.
At the demo's load for 60 s, the ground truth had 18 violations, and all were reported.

## A thread's start-up

A thread's waits cause all that it sends later. So each of the demo's chains began with 56 events in which `main` waited for sharding to start.
Moving the demo's load to another thread would have left the same in users' reports. The chain keeps them, as the contract asks, and
the text, Mermaid and the page fold them, if they lead on only through a wait and over a second passes before the next event.

## The catalog

Batches name only the messages that have records, and a send that no rule names has none. Giving first sends a record would have changed what
rules see. So the first meeting of a kind, an event and a class, which already takes a slow path, is queued, and a thread of its own describes it.
`rules apply` only warns, since a rare message is rightly absent, and `Nack` is one letter from `Ack`. Refusing by default would also
stop a rule from being installed ahead of the deploy that it guards. `--strict` refuses, and an empty catalog fails it too.

## New events without new order

What is persisted or left unhandled has the place in the order of a send that nobody receives. It is recorded as one, and only its shape
differs, so no search had to change. A typed actor's event is taken from its effect: the journal's reply holds the adapted event, which a rule
that names the application's class would never match.
