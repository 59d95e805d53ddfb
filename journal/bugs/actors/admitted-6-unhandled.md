# `leaves ... unhandled` misses an FSM, and an overridden `unhandled` (admitted-6)

**Found by** the audit of the limits that the manual admits.

**How it showed.** 20 of 20 violations were missed, with no gap.

**Cause.** The only hook was on `UnhandledMessage`, which neither makes.

**Fix.** Hooks on the function that a classic actor falls back to, and on a state machine's default handler. A step has one such event, however many hooks say so. Recording it at once would have confirmed the step of an actor whose `unhandled` stashes, so it waits until the step is certain.

**Cost.** Nothing for a message that is handled. An actor that does real work in `unhandled` now matches too.

**Test.** `SideDoorsIT.aMessageThatNoCaseFitsIsUnhandledUnlessItIsStashed`; `lab/finds/run admitted-6`. `PersistentFSM` was not run.
