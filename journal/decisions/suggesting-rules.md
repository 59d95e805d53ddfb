# Suggesting rules from traffic

[`rules suggest`](../../docs/traffic.md#suggested-rules) reads each key's flow with a quick reader, and counts for each pair of events how often the clock and a path ordered them.
It proposes races, rare exceptions and what always held. The quick reader only proposes: [a trial](trying-a-rule.md) gives every verdict and chain.

## On the lab

The ranking was tuned on these two, so they show little about other applications. Both ran before the last change of the ranking.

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
From reading the code, the likely cause is that one fault gets only its closest pair, here `Screen` before `Approved`, and that a join keeps only its later branch. Mend this first: a join is the usual race.

## Wrong guesses

- A batch can hold records of a later slice, and an effect can have its cause's clock. Both gave false races, until causes were added first.
- The mined and the later time overlapped, since a trial reads beyond its end. Triggers were counted twice.
- Turning a race round whenever its answer was unused turned checkout's too. An answer is now told from a second request.

## What is open

- It proposes no rule about counts, duplicates or dead letters.
- At the reference load, about 40% of the triggers that look far back were unchecked in the scoring.
- `map` shows neither an ask's reply nor dead letters.
- `catalog` lists "Main starts" for a class that only encloses actors.
- `--key` with a malformed name advises a `show` that would not compile.
