# An unrelated node's death left triggers unchecked beside crossings (unrelated-rare)

**Found by** the property test, in about 1% of its cases with such a death. It had three causes.

| Seeds | Cause | Outcome |
|---|---|---|
| 190000000161, 150020006303 | A read's producer had not yet learnt its offset, so the read looked like one of a lost write, and that answer was noted for good. An earlier fix waited only in one kind of walk, and only for a write inside the window | Fixed. Every search is undecided while an entrance's topic has an earlier write whose position is awaited |
| 190000000213, 190000001459, 210000000430 | The trigger was decided. But a gap is a set of keys and a span, and two rightly unchecked triggers within a second put it between them | The test was wrong to call that unchecked. See below |
| 150000000239 | The trigger's own handler ends after 5.2 s, in a slice that the dead node holds back. The report comes, after over 10 s | Not of this kind. It is seed-100000008863 |

## A trigger that a gap only spans

| Option | Outcome |
|---|---|
| Give each trigger a gap of its own | Not built. A dead node under 100 rules would make the ledger store thousands of gaps a second, to spare a few decided triggers a mark that does no harm |
| Excuse whatever lies inside a gap's span | It would hide a trigger that the engine has really given up |
| Compare the rule's count of unchecked triggers | It cannot tell which they are |
| **Let the engine tell the test each trigger that it gives up** | Chosen (`EngineConfig.onUnchecked`). A trigger is excused only if it was not given up, lies between two that were and are at most a second apart, and no gap for all keys covers it |

**Tests.** `RareCasesTest`. Of 500 cases with such a death, from 150,020,000,000 and 190,000,000,000 on with nothing excused, one failed after the first fix, and that was 190000001459.
