# tell-7b, history-1d and connectors-17b: what three fixes left, and two doubts that were none

**Found by** a reading of the journal and of the API. Each open one has a find that is expected to fail.

| Id | How it shows | Why it is open |
|---|---|---|
| tell-7b | `gate` passes although a JVM with no `JAVA_TOOL_OPTIONS` broke a rule | [It is fixed](../gate/tell-7b-jvm-with-no-agent.md) |
| history-1d | A change with no `Causeline-Basis` waits in a proxy, and then undoes a later one | [It is fixed](../ledger/history-1d-change-with-no-basis.md) |
| connectors-17b | `rules apply --strict` passes a misspelt declaration whose kind was seen under an earlier text. It can also refuse a supertype whose name is near a known class's | [It is fixed](../rules/misspelt-class.md#connectors-17b) |

| Doubt | Why it is no bug |
|---|---|
| noted-26: a story's `held` is inferred | It is false only where a violation has neither a report nor a gap, and each such miss is a bug of its own. `lab/conformance/run stories` compares stories with the ground truth |
| `reports --actor` misses a declared kind that `trace --actor` finds | It finds an actor as the chain names it, as the manual says, and a chain never shows a declared kind. This was read and not run |
