# Suggesting rules from traffic

[`rules suggest`](../../docs/traffic.md#suggested-rules) reads each key's flow with a quick reader, and counts for each pair of events how often the clock and a path ordered them.
It proposes races, rare exceptions and what always held. The quick reader only proposes: [a trial](trying-a-rule.md) gives every verdict and chain.

## On the lab

The ranking was tuned on these two, so they show little about other applications.

| Check | Result |
|---|---|
| `lab/suggest services` | The example's race is first. The fixed form has none |
| `lab/suggest dispatch` | The first ten caught five kinds of planted bug, with 32, 20, 16, 2 and 2 violations. Ten rules that it called always true were silent on a healthy run of another seed |

The first run of `dispatch` missed the message that goes to the wrong kind of actor. A race now brings its twin that names the kind.

## On applications that it had not seen

[The ten planted bugs](../../lab/plants/README.md) were tried blind, with eight flows each, and the first key that the command listed.

| First proposal | Applications |
|---|---|
| Was the bug | checkout, signup |
| Showed the bug, with the rule the wrong way round | leases, uploads |
| Missed it | booking, billing (a duplicate), export (a dead letter), members (two harmless races), tickets, quotes (the key was `cents`) |

So it was of use in **4 of 10**. After tuning, which is no longer blind, booking and tickets get their exceptions and uploads has the right direction. Leases is still the wrong way round.

**Ditto,** with 1,120 flows by correlation id, took 22 s. Of 20 proposals, two were harmless races, one was an exception in 1 of 145 flows that did not recur, and 17 always held.
About five of those restate rules that had been written by hand. The list of keys did not offer the correlation id, since it is a method.

**A newcomer's application,** a pharmacy that must wait for two answers before it dispenses, was tried after all tuning. Of ten proposals, one was a clue and one was worth keeping.
The real rule, `Cleared` before `Dispense`, held 437 times and was broken 10 times. **It was never proposed,** before the fix or after, even with `--limit 100`, and the first proposal still failed after the fix.

## Joins

One fault got only its closest pair, there `Screen` before `Approved`. But no program can keep that order: it only says which of two branches was ahead.
And `Cleared` before `Dispense` was dropped as implied, since `Approved` nearly always lay between them. A join that either answer wins was no candidate at all.

| Way | Verdict |
|---|---|
| Move a chosen pair on to the step after the answer | It mends the rare case only, and the fixed program would still have a race |
| **Find the join itself** | Chosen. One actor has two answers, asked for neither after it had the other, and a next step is caused by one of them |

That step is held against each answer, however often it came late. Pairs across the two branches are dropped, unless no recorded step follows.

`TrafficStudiesTest` has the answer late in one flow of 30, of 3 and in all, and the fixed program. Six of those seven cases failed before.
We then wrote the pharmacy again in typed Pekko, with one answer by `ask`, so this is not blind. Of 400 flows 10 were broken. The real rule came first and was the only race, and the fixed program had none.
Both checks on the lab passed again, with the same counts. Ditto and the ten planted bugs were not run again.

A step that rightly needs only one of the answers, or takes the first that comes, is proposed as a race. Two answers of one class are not taken for a join.

## Wrong guesses

- A batch can hold records of a later slice, and an effect can have its cause's clock. Both gave false races, until causes were added first.
- The mined and the later time overlapped, since a trial reads beyond its end. Triggers were counted twice.
- Turning a race round whenever its answer was unused turned checkout's too. An answer is now told from a second request.

## What is open

- It proposes no rule about counts, duplicates or dead letters.
- At the reference load, about 40% of the triggers that look far back were unchecked in the scoring.
- A race can be proposed the wrong way round, and no reading of traffic can prevent that. In `leases`, `GiveBack` always wins, and must wait for `Saved`. A program whose lease must be given back before the save has the same records, and the other rule.
