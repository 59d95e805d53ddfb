# A clean exit left events unrecorded (agent-3, verdicts-3, leads-6)

**Found by** the examinations of the agent (agent-3), of verdicts (verdicts-3) and of real clusters (leads-6).

**How it showed.** With no shutdown hook of the framework's, actors ran on for up to 450 ms after the recording had ended. Their violations were missed,
their sends gave false reports on other nodes, and the node was `exited` with no gap. And an actor with a stash that was inside a long step at the exit never had that step recorded.

**Causes.** The agent's own wait for its last records made the blind time: with no agent the JVM halts at that moment. Separately, a step that may yet be
stashed is recorded at its first send or its end, and neither came.

**Fix.**

- Once the recording ends, any other thread that reaches the recorder stands still (`Standstill`). Steps and sends are recorded before they take effect, so the run is one in
  which the JVM halted then. A thread looks again after it has written, in case its record came after the last batch.
- Just before that, no step that would be owed may begin. The exiting thread waits up to 50 ms for those under way, and records the rest itself (`Debt`), as it does a start whose
  constructor is still running. A thread that is stuck in the middle of such a record is a declared loss.

| Not chosen | Why |
|---|---|
| Record until the JVM has really ended | In a container the agent's process dies with it, so the goodbye must leave first |
| Declare a loss if anything was missed | Every `System.exit` of a busy classic system would be a gap |
| Declare a loss for an owed step | It would have to reach back to the step's beginning, which `checkedThrough` has passed |

**Test.** `ExitIT`.

**Cost.** One fence and one compare-and-set for each step of an actor that has a stash, and one more read for each record. Neither was measured. An exit with an owed step takes 50 ms longer.
A handler that would have stashed its message after more than 50 ms counts as having handled it. Threads stand still for at most 10 s, so that a lock which the halt needs cannot hang it.
