# One list of the reasons for which an event can go unseen

## The problem

A verdict that rests on an absence must ask why the event could have gone unseen. Nine places did, each with its own chain of `if`:
`Judge` (three), `RelationCounter` (two), `Trials`, `PlainJudge`, `StepWindow` and `DiscountedLosses`. The chains differed.
Beside a JVM with no agent, `must not be preceded by` had its gap, `never ... then` missed 20 of 20 with none, and `unless` gave 20 false reports of 20.
The property test has neither recoveries nor `unmonitored`, so it could not notice.

## Options

| Option | Verdict |
|---|---|
| Add the writer to the two chains that lacked it | No. It mends two of the forms that the table below shows, and the next reason is forgotten again |
| Put every reason into `Coverage.unseen` | No. That knows only times. The other reasons need a walk from the trigger, or every trigger beside such a JVM would be unchecked |
| **A list of reasons, each of which must answer for each side** | Chosen |

`Blindspot` is the list, and `Hider` has one method for each side: before, after, after in a window that is still open, between, and anywhere.
A new reason does not compile until it has all five. `Absence` has one method for each part of a rule, and none of them names a reason.
The short paths ask the same `Absence`, whose proofs fail at once there.

## What the list showed

| Form | Lacked |
|---|---|
| `unless`, and the events before a `then` | The writer that a recovery has shown, and a removed member that still has the journal |
| The end of a history | That writer. For an event that was seen, `unmonitored` too |
| A window of steps | That writer, while open and before an event that was seen |
| `followed by` after a `persists` | That writer. The trigger's own write comes before it, so no walk forward met it |
| Any clause on a node with no persistent actor | That writer, behind a call or a topic |
| `unless` | A JVM that is told by one way, such as a topic, and answers by another, such as the journal |

## Choices

- **The events before a `then` are not rationed.** They never were, and a ration of 500 proofs a second would have given gaps to busy rules that declare `unmonitored`.
- **An open window of steps is flagged beside a writer, whether or not it has led to a write.** `must not be followed by` already was. To wait for a write would need a look at all open matches after each slice that has one.
- **With `unmonitored`, a window that only `until` closes is never decided by an event that was seen.** The end may have come first, unseen. The manual already said so of the open window.
- **Steps can be hidden only behind a journal.** No actor goes on in another JVM by a topic or a call, so those leave a count alone.

## The test

`BlindspotsTest` plays one flow past ten hideouts, under every relation, negation and window, installed and tried.
Where the hidden event could change the verdict it demands a gap and no verdict. Where it could not, it demands the verdict of the healthy run.
A `Blindspot` with no hideout fails it, and a new relation does not compile. On 0.8.0, six of its ten hideouts fail: with 14 forms beside a shown writer, and 9 beside a removed member.

`EquivalentRulesTest` plays random flows past the same hideouts, with and without a scope. `never A then B` must agree with `must not be preceded by`, each `must` with its `must not`, and a trial may decide nothing more. Four of its 20 cases fail on 0.8.0.
It runs on the engine's scenes. The property test with the verifier still has no recovery and no `unmonitored`.

## What it costs

Each absence now makes one small object and five calls, where it made one to three. We have not measured that.
