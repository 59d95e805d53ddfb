# Where the manual disagreed with itself

**The problem.** A list of all promises found 35 places where two pages, or a page and the brief, said different things.

**The choice.** No promise was lowered to match a page. Each place was one of three kinds.

| Kind | What was done | Examples |
|---|---|---|
| The product falls short of the promise | The promise stands, and the bug is a [known issue](../../docs/known-issues.md) until it is fixed | The 3% on p99, late answers on stalled disks, the wait at an exit, late checking that is given up, a flood that holds up other rules |
| One page was stale or too short | It now says what the code does | Finding an actor gone is part of happened-before. Writers' ids leave the application. Calls need `link-hosts`. A verdict waits 6.7 s for a handler. A report's `triage` can change |
| Both were true, of different things | Each now names its subject | No cause passes through a recovery, but one does through a query. What was put off is judged at a lag of 1.5 s, and what was skipped at 1 s |

**What was not changed.** The brief allows a chain only two kinds of link, and chains also have `found-gone`. Without it a correct program that waits for a name to be free would be reported.
The contract gives a healthy run no gap, and also says that order through a call which is not linked is unknown. Such a trigger's gap stays, since any verdict would be a guess.
