# The property test's rarest faults

## The problem

The engine passed 3,000 cases and failed about five in each new million. [The first round](independent-verifier.md#the-million)
left six seeds open. Each range below was new when it was run, so its count is not flattered by earlier fixes.

RANGES

A million cases take 5 to 7 minutes on 8 cores. Each failing seed is now among those that the build runs.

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

## Faults of the test

The first guess for seed 2273769 was a step window with skewed clocks. The report was right.

| Seed | Cause | Change |
|---|---|---|
| 2273769, 5036821, 5590799 | Two logged events fitted one description within the clocks' error, and the verifier chose the wrong one | It prefers the twin with which the chain is true. No duty of a chain was dropped |
| 5435939 | Two incarnations lay wholly within one clock reading, and the verifier ordered them the wrong way round | The run starts the second a microsecond later |
