# The property test's rarest faults

## The problem

The engine passed 3,000 cases and failed about five in each new million. [The first round](../../decisions/independent-verifier.md#the-million)
left six seeds open. Several ranges below 21 million came next. Their faults are listed here, but their counts were not kept.
These later ranges were each new when they were run, so their counts are not flattered by earlier fixes.

| A million from | Commit | Failing cases |
|---|---|---|
| 700,000,000 | 044867a | 2: a short chain, and a gap in a case with no twist |
| 720,000,000 | 5e08e80 | 0 |
| 730,000,000 | 5e08e80 | 0 |
| 740,000,000 | a817f00 | 2: a false link and a short chain |
| 760,000,000 | 56f1709 | 0 |

A run from 750,000,000 was stopped after three minutes, with no failure, because the engine had changed. Two clean millions in a row
did not mean that the faults were gone: both of the next million's were already there. Each failing seed is now among those that the build runs.

## An untrue history

Seeds 521382 and 2892580 were silent misses: the first event of a sequence came before the key's `history` began, and
was lost. The contract says that such losses are discounted, so the engine could be called right.

| Option | Effect |
|---|---|
| Excuse it in the verifier | Hides a miss |
| Discount nothing | After one loss, or on a rule added to a running system, no forbidden order with a history is ever checked again |
| **Discount only messages** | A pattern with `starts`, `stops` or `fails` looks back as if there were no history |

In both seeds the early event was an actor's start. That is no accident: an entity starts before it receives its first
message, so `history from ... receives Book` is always untrue of its start. The price is that a forbidden `fails` with no
`within` stays unchecked after any loss. A *message* before the history's start is still taken on trust. If it is lost too,
that is a miss, and no monitor can tell the run from one that the contract says to check in full. The test draws no such run.

## Faults of the engine

| Seed | Kind | Cause |
|---|---|---|
| 5353515 | False report | A continuation's event was admitted to a step window while the actor was taking steps on a lagging node. One of two branches had the check |
| 6422464 | False report | "Nothing came earlier" was said once all nodes were read up to the trigger. A hand-off with a *later* clock can still precede it. The time that counts as complete now trails by the clocks' error, and losses are widened by it |
| 7155531 | Miss | The clock can fall between two incarnations on *one* node, if a stamp pushed the first ahead |
| 8867873, 8216122 | False report, miss | A history's end freed its key while its start was still on a paused node. The start then made the key look new |
| 5607035 | Miss | A loss that only grew brought no new sweep, while keys were being shed |
| 7989464 | Miss | A snapshot carried a loss, but not the sweep owed for it, to a copy that had not yet reached that time |
| 12656417 | Late by 11 ms | A node that had never sent a batch was waited for as if another monitor had its records |
| 1645746, 7398046 | Short chain | Steps were found by going back from the latest, which may be another incarnation's or a namesake's |
| 6999324, 8889327, 8268195 | Short chain | After a takeover, a report stopped growing if its verdict could not be proved again, or if it was first said while a node lagged |
| 75843, 2426127 | Needless gap | A sequence was proved afresh at each judging. An open trigger now keeps its paths, and the *number* of its sets of values: paths can show that an event came before it, but nothing kept can show that no other did |
| 700963866 | Short chain | A message arrived after its send had left the step log, so no search could go forward through it. Each node now lists up to 2,048 such receives. Excusing it in the verifier was simpler, but would have excused other missing paths too. A path over two such messages in a row is still not found |
| 740776107 | False link | Made by the fix above: the steps at the end of such a path were listed before earlier ones, and linked in that order. The chain now checks the order of each pair itself |
| 740621995 | Short chain | A report is said again when its list of matches changes, which was told by the list's 32-bit hash code. Ids lie close together, and two lists collided |

## Faults that the test cannot see

It allows any gap once a case has a twist, so it never finds a gap that is too wide. Fault runs on real processes found
these, and each now has a test of its own.

| Symptom | Cause |
|---|---|
| New keys were unchecked 35 s after the last loss | A step count gave up if the actor's record *before* the trigger lay in an old loss |
| After a replay, gaps named triggers that had been judged long before | A match that the ledger knew to be closed was kept out of the first gap, but came back as a suspect or as a late trigger |
| A gap named matches 134 s old, where none lives over 80 s | A trigger came from a silent node after its history's end had been seen and dropped, so nothing could close it |
| After a silent node's return, gaps named its triggers a second time, over 10 s late | Each late trigger was flagged by key, though the node's own gap covered it |

The last three causes were inferred from the runs' gaps, and their fixes tested in one engine.

## Misses found by reading

A copy states no gap for a trigger that is older than the ledger's oldest open match. That is right only if every copy that moves
this time on either holds each open match or has stated a gap for it. Looking for copies that do neither found five silent misses.
Millions of cases had shown none, because the test stored findings at once, had one takeover and never removed a rule.
Each miss now has a test in the engine.

| Miss | Cause | Fix |
|---|---|---|
| The last triggers of a rule that is changed or removed | Checking trails the run, and the rule left the engine at once | A gap from `checkedThrough` to the rule's end |
| That rule's open matches, in a takeover | A copy that stood by dropped them unsaid, and a restarted one never knew the rule | Such a copy's gap goes back over the rule's longest window |
| Open matches, after two takeovers | A snapshot's maker flagged or shed them and died before its gap was stored. A third copy, which had them open, moved the ledger on, and that passed for proof | The taker states again what the maker gave up on in its last 10 s |
| A gone node's last triggers | A monitor that acted for nothing for a minute forgot a loss that only it had suffered | It forgets a loss only if the records have come |
| A new rule's triggers in a loss | A growing gap is stated up to a second ahead, and was not stated again for a rule installed in that second | It is |

| Choice | Options that lost |
|---|---|
| The engine is told which rules have ended, and when | A gap from the ledger, over the rule's whole window, is simpler, but would mark a day as unchecked at each edit of a 24-hour rule. Checking the old rule up to its end leaves no gap, but needs two versions under one name |
| The taker repeats recent gaps | Holding a snapshot back until its gaps are stored is exact, but delays recovery most under overload. The repeat names key ranges, so it can be wider than the first gap. It misses a gap that stays unstored for over 10 s while its monitor goes on judging |

The test now has two crashes with unstored findings in 3 of 31 cases, and removes the rules in 2 of 31. Without the third fix,
2 of 2,902 cases with crashes fail, and both seeds are in the build. Letting the heir's replay begin in mid-run then failed 21 of 14,517.
In twenty, the engine threw on an unreadable batch from before the replay's start (seed 9201 does the same). One was late by 0.4 s because the test
itself stepped 2 s past each crash before the heir had a turn. It now stops at the crash.

The repeat has a price: after one burst, a healthy monitor's hand-back stated 18 needless gaps. To drop them safely, the taker would
have to know that the maker had lived on.

| New seeds from, with these twists | Commit | Cases | Failing |
|---|---|---|---|
| 820,000,000 | 54d9b15 | 450,000 | 0 |
| 830,000,000 | 4153cf0 | Stopped after 4 minutes | 830003962, a short chain: where a step count was in doubt, a path was sought only to the first possible step |
| 840,000,000 | d6077b6 | Stopped after 22 minutes | 840066359, a miss: a replay that read only a gone node's older batches forgot that its last ones were lost. A monitor's own replay probably reads no such batch |
| 850,000,000 | 51a15e0 | 500,000 | 0 |

Three other runs were stopped within 12 minutes, with no failure, because the code had changed.

Two suspects were innocent. When the list of 2,048 late receives overflows, or a path takes two such messages, the verdict is right or
unchecked and the chain says that it is incomplete. But a chain did claim to be complete when the actor that owed an event lay beyond
the trigger's nearest 4,000 effects. It no longer does.

## Shortcuts that assumed too much

Each of these read silence as evidence. The first four were found by reading, and have direct tests.

| Kind | Cause | Fix |
|---|---|---|
| Miss | An entity's restart on one node had a lower clock than its stop, so it was taken to have left, and a later twin for a move | On one node, the records' order counts |
| Miss | A twin started within the clocks' error of the other's stop, or of its node's end | That counts as an overlap |
| Miss | A short restart replaced a stop whose clock was ahead | The same margin covers it |
| Miss | The entity's partition answered while up to 1 s behind the key's, before it had seen the twin start | It must have taken the same slices |
| Miss, 962166060 | A step lay past its slice's end, and its cause, in a *later* slice, was taken for an early one | No witness for such a step |
| False report, 973004748 | A piece's steps were listed back from its last. A record that was lost *after* the window cut the list short | Each unbroken run of steps is indexed |

The margin has a price. An entity that has once moved within the clocks' error counts as overlapped for good. Its old orders across nodes are then
sought in the archive, and its own stay no longer shows a single incarnation. The cost in a rolling deploy was not measured.

A temporary build drew far more stops and twins, and many twists at once. It ran 75,000 cases on two cores,
and found no wrong verdict. It did not find 973004748's fault in the 43,000 of them that ran before that fix, so it is no proof.

## Faults of the test

The first guess for seed 2273769 was a step window with skewed clocks. The report was right.

| Seed | Cause | Change |
|---|---|---|
| 2273769, 5036821, 5590799 | Two logged events fitted one description within the clocks' error, and the verifier chose the wrong one | It prefers the twin with which the chain is true. No duty of a chain was dropped |
| 5435939 | Two incarnations lay wholly within one clock reading, and the verifier ordered them the wrong way round | The run starts the second a microsecond later |
| 700933934 | A case with no twist made 167 reports of 25,000 events in half a second. The engine rightly called that a flood and stated a gap | Allowing that gap would have weakened "no twist, no gap". The limit is lifted instead, and set very low where budgets are small, so that floods are tested too |

## The later incarnation's start

Seed 2001506766 gave a false report. An entity began on one node in a moment whose records were lost.
A twin then began elsewhere, and was the only incarnation that its partition knew. Once the twin's records had expired, the first one's next step passed for a hand-off from it.
We had doubted a lost start of the earlier record's incarnation, and had assumed that the later record's must lie between the two.

Any loss on the later node now leaves the order unknown, unless the partition saw the incarnation start there before the record. Comparing with the record's clock
covers a restart after it, which we found by reading. That comparison is coarse by up to 8 ms.

## How fast the tail falls

| Million | Failures | Wrong verdicts among them |
|---|---|---|
| At 3c2f03d7 | 40 | 3 silent misses |
| While those were being fixed, on a moving commit | 15 in a little over a million, of which 6 were only slow | 2 false reports and a silent miss |
| At ea0f78e3 | 4 | 1 false report |

All three false reports came from runs with entities that lived twice at once, and a loss. Reading that code for siblings found four more misses than the seeds did.
So the next wrong verdict is most likely there too. A million cases take about 41,000 core-seconds, mostly in turns of idle partitions, and the profile is flat.

The verifier was wrong once in the last million. It asked whether a missing send might be lost at the send's own time, but a send that no rule names is lost with its step's
earlier record. Our first correction walked back over every send, and would have let one old gap excuse all of a thread's later ones. A second reading refused it.
The walk now stops at a send that surely has a record.
