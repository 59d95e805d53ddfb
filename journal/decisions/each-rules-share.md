# Each rule has its own share of a turn

## The problem

A costly clause [gives way](../../docs/monitors.md#a-costly-rule) only once its monitor is 2 to 3.5 s behind. Until then every rule queued behind it, in two places. A report needs several rounds of questions, and paid for both in each.

| Where | What a cheap rule's round waited for |
|---|---|
| The slice's owner | All questions that had come earlier. Only wide searches had a queue of their own |
| The key's owner | A round of every key whose answers had come. No slice was taken meanwhile either |

The first queue also fed itself. An asker repeats a question after 0.3 s, and then at doubling intervals, and each repeat was answered again.

## What was built

- A question says which rule asks. `OpenQuestions` has a lane for each rule, and the lanes take turns.
- A question that is repeated while it waits keeps its place, and is answered once.
- In a partition's turn, each rule's searches get as long as taking slices last did, and at least 10 ms, which for a dozen partitions is about a slice. The rest of its keys wait for the next turn, which follows at once. So a rule that is alone still gets all the time, and in a burst the share grows with the slices.

No verdict depends on any of this, and nothing is given up. It took the peers' protocol from 15 to 16.

| Option | Why not |
|---|---|
| A limit on each rule's open questions, at the asker | Too low a limit leaves slice owners idle, and the right one depends on their speed |
| A fixed 50 ms for all searches of a turn, as late passes have | In a burst, taking slices would then outrun the searches, which would find their records no longer decoded |
| Lanes by measured time, and not by count | Questions are answered in batches on several threads, so none has a time of its own |

None of those was built. Two first forms of the share failed `SlowRoundsTest`, whose stopwatch moves with each reading. One read it once more for each key, and now uses the time that `Effort` has taken.
The other had a least share of 4 ms, which split turns of a few keys. The review between them then saw old keys that were about to end, and a clause gave way to a short delay.

## What it costs

`bench/run reference --rate 150000 --nodes 40 --seconds 31 --seed 7811`, as `thread_ns` at second 30, in turns on a host with a load average over 100. The same change also [names untold receives](../bugs/overload/mailbox-with-a-deadline.md), and [keeps slices decoded](../bugs/overload/linked-too-far-ahead.md).

| Without | With |
|---|---|
| 1,289; 1,411; 1,371 | 1,508; 1,458; 1,441 |

The reports and the number of questions were the same. Each pair is slower with the change, by 3 to 17%. But in a profile the new code has under 1% of the engine's samples, so the difference is not explained. It should be timed again on a quiet machine.

## What is left

Rules with the same key share its row, and wait together for that key. `checkedThrough` is one time for all rules, so a clause must still give way before it reaches the overdue gap.

## Tests

`RuleSharesTest`, and `QuestionStormTest.aRuleWaitsForNoOtherRulesQuestions` and `aQuestionThatIsRepeatedWhileItWaitsIsAnsweredOnce`.
