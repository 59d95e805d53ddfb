# A window charged an actor with the steps of an earlier one of its name (judge-2)

**Found by** the test of the core's verdicts.

**How it showed.** A truck took 3 steps and stopped. A new one of its name confirmed in its third step. `within 5 steps or 4s` gave 20 false reports of 20.

**Cause.** `StepWindow` put an event outside the window by a noted count, and never asked whose steps those were. It did so in two places: where it added to a count, and where a count had closed.

**Fix.** Both go through `StepWindow.beyond`.

| The event is | Answer |
|---|---|
| The counted actor's, or that of an incarnation which surely follows it | Outside, as before |
| Another actor's | Its own steps are counted afresh. For its continuation, unknown |
| A twin's | Unknown |

**What stays.** The start of step N+1 settles a window. So if one actor takes all those steps, an event that a namesake has after the verdict changes nothing.
Waiting for namesakes would put off every such report until its deadline, and for ever if there is none.

**Tests.** Three in `StepWindowTest`. The property test could not see the bug, since the verifier accepted any verdict where actors shared a name.
