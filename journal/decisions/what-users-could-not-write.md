# What users could not write

Trials of everyday applications left five things that no rule could say. One was built.

## A window on `then`

With no window, a sequence kept its first events for the whole run, and one loss left every later trigger unchecked. Only a `history` cured that.

| Spelling | Verdict |
|---|---|
| One window for the whole sequence | No. With three events a reader cannot tell whether it covers the last step or all |
| **`then Q within 5s`, from the event before** | Chosen. It reads as it means, and a sequence may have some steps with none |

An event is kept for the sum of the windows after it, and a loss counts only that far back. The test of time is a clause's own, so a close call is unchecked. It comes before the search for an order, which costs more.

**Tests.** `SequenceTest`, three rule tests in `edges.tests`, and the property test's `TIMED_SEQUENCES`. About 6,000 cases had no wrong answer, and 1,000 of them gave the same findings with and without the short path.
Three had a lesser fault beside a lost node: a needless gap (17166000010685), a late report (17168000010221) and a missing suspect (17000000005358). Each still has it when its own rule's `then` has no window, so they are among the known issues.

## Left out

These were read in the code, and not built.

| Wish | What stands in the way |
|---|---|
| "This very actor" | As a value, an identity would give keys and explanations for nothing. But a persistent actor changes it during its set-up, and an entity's changes with its hash key, so a start would not meet its own stop. As a test between two matches, `OwnActors` can prove it, with questions. The key would then still be the name, and all first nameless children are `$a`: one hot key, in the very case that wants it. `must cause` finds that bug today |
| A given entity's child | Each such record has its ancestry, but as one text, in which an id's own slash looks like the next name. Cells do not carry it, and it is absent below a hashed entity. It needs a value of its own from the agent, a place in cells, and parents in the verifier's log |
| A confirmed deletion of durable state | It could be a `persists`. But the store's answer does not say which deletion it confirms, and an actor that deletes and stops never gets it. So the event must come from the store's future, as an open write does |
| The commit of a Kafka offset | One commit covers a range of offsets, and a key joins only equal values. The application's messages seldom hold an offset at all. It wants a relation from a read to its commit, and not just an event |

`--strict` also still accepts a file that requires another service's event. The catalog has each event once, with no service, and the ledger would have to keep those. `lab/finds/run strict-other-service` shows it.
