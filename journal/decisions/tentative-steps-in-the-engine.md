# The engine judges by outcomes

## The problem

[The agent ships a step before its handler has ended](tentative-steps.md), and a set-up's records before its class is known. Their outcomes come in a later slice, perhaps hours later,
and a slice never changes. No verdict may rest on such a record before then, a handler of 6 s must cost no gap, and one that hangs must be flagged within 10 s.

## The design

| Part | Does |
|---|---|
| `Fate`, `RecentFates` | Each slice's outline lists its undecided records and its outcomes. A partition keeps the open ones, and outcomes for 5 s. Checkpoints hold them |
| `UndecidedCells` | A key looks at its undecided cells each slice, and after 10 s each second. A confirmed cell is news, and a withdrawn one is dropped |
| `FateFinder` | Gives the records in a search's replies their outcomes. An older outcome is asked of the slices and archives, like any follower |
| `OutcomeWait` | Keeps a trigger that rests on one. For 6.7 s it holds `checkedThrough` back, and then it is a suspect under a gap for its key |
| `StepWindow` | Notes the undecided step beside its count, so the count needs no slice when the outcome comes |

An undecided event is unknown, as an unreadable one is. An undecided trigger, or start or end of a history, is judged as if it were real, and only what is said of it waits.
So a slow handler costs nothing where the rule holds either way. A report also waits those 6.7 s if only its chain would show the record, and is then incomplete.

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| The outcome repeats the step's values, and so reaches its key | A step window counts steps of any key, so every partition must hear anyway. The agent would have to keep the values |
| An outcome wakes the keys that wait | It needs an index from record to key, in checkpoints too. Open steps are no more than the threads, so looking again is cheap |
| Treat the step as missing pieces, and check late | A second pass of a whole partition for each slow handler |
| The key waits, as for a question | It would stop every other trigger of a hot key |
| Keep every outcome | The table would grow with the run, in each of 60 checkpoints |
| Let `checkedThrough` go on during the wait | The gaps for a takeover, a skip and an ended rule all begin at `checkedThrough` less the rule's reach. A waiting trigger would fall out of them silently |

The last has a price. While a violation waits, `status` shows an old `checkedThrough`, as it did when a slow handler held its node's records.
And if a silent node adds its 5 s, it is the leader's wide gap that keeps the 10 s. The property test showed that twice, with reports after 10.4 and 10.6 s, until it modelled that gap in such cases.

## Waiting is not load (slow-flood)

The rule for floods and late checking read the ledger's earliest `checkedThrough` as the cluster's load. With one handler 4 s old, a burst of 3,000 violations of another rule got gaps on idle monitors.
Now an owner names its partitions that have waited for over 0.3 s to all monitors, and `StoredProgress` leaves those out for 2 s. All 3,000 are reported with no gap. While nothing waits, nothing is sent and nothing changes.

| Option, on paper | Why not |
|---|---|
| Excuse all lag since the oldest open record, which every partition knows | One slow handler would hide a ledger that is really late. And a wait for a write's confirmation has no such record |
| Go by each monitor's furthest partition | It changes the rule under real overload, and fails where a monitor has few partitions |

The monitor's own `Surroundings.isLate`, `Staffing` and the alert on `checked_lag_seconds` still went by the plain figure (slow-lag). The refill and the alert [no longer do](one-controller.md).

## Wrong guesses

- "The archives have the chain when the outcome comes." Rules with short windows keep no archive, so after 2 minutes a forbidden event could not be shown, and its suspect stayed one.
  `KeptSuspects` now holds up to 128 KB of suspects for each partition, and the suspect becomes the report.
- The first version decided all of 1,500 random cases rightly, but 5 had short chains: a report left out a match, or the way to an actor, that was confirmed a moment later. A stored chain cannot gain those, hence the report's wait.
- Of 10,000 further cases, 3 lacked a late match that was confirmed only after the report's 10 s of growth, which now waits for it. In 1, a hung trigger stayed a suspect:
  with alternatives it had not been judged as real, and in a hot key its walk could not be made again once the slices had expired. A suspect that rests only on its trigger now needs no second proof.
- Two mutants seemed sure to be caught, and were not. Meeting on an actor through a tentative step (0 of 300 cases) needs a lost outcome, since a withdrawn step has left the reply by then.
  Taking one for a first receive (0 of 1,000) fails three cases of `TentativeStepTest` instead. The mutant that is kept, a search that takes a withdrawn step for handled, fails 28 of 300.
  `SlowHandlerTest` now catches the first, with a stashed step whose outcome never comes.
- "In a hot key, a forbidden step that is confirmed after 2 minutes is lost." Five scenes with `must not cause` and `must not be followed by` all passed, since such clauses are never walked.
  It takes a clause that looks back, and a slow set-up (slow-forbidden). The walk cannot be made again, so a waiting trigger now also tries its undecided and newly confirmed events, whose order it has noted.
- "A new owner shows a suspect again as it replays, and so learns its id." The key waits for that suspect's chain while the replay runs on to the outcome. After a real restart, 1 of 11 suspects of a `never` rule stayed
  though its step was withdrawn. A dropped event now clears the suspects that the ledger has for its trigger. That leaves out a sequence whose earlier events bind variables, since their values need a search.

## Limits

- An event whose key is unreadable gives its gap at once, even if it is then withdrawn.
- In a hot key with no archive, a suspect stays if its forbidden events prove to be none after more than 2 minutes, unless the walk met only one and the key has dropped no event. That case is noted, and cleared (slow-held-hot).
- A gap stays on record when its suspect is reported or cleared. A trigger that proves held is counted so (slow-held).
- A lost outcome is not inferred from the step's followers, so verdicts on that very receive stay unchecked.
