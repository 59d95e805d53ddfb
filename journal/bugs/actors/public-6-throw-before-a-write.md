# public-6: a throw before a write was taken for a write that was left

**Found by** a program in the situation of a public bug report. A typed event handler throws, so the journal is never asked. Five violations were suspects under a gap.

**Cause.** The agent took a write to be under way from the moment at which persistence read the effect. The event handler, the tagger and the adapters all run after that.

| The write begins when | Result |
|---|---|
| The actor turns to waiting for its journal | Too late: `snapshotWhen` runs between the request and that turn, and if it throws, the event is written unseen |
| **The request for the journal is made, or for durable state, the actor turns to waiting** | Chosen |

**Tests.** `FailuresIT` throws on both sides of that moment, and the early side failed before. Also `lab/finds/run public-6`.
