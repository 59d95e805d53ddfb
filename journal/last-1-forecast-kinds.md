# last-1 and last-2: the forecast of a set-up's kind is wrong, or gives up (open)

**Found by** the tester who tried to break the [fix of connectors-3](connectors-3-kinds-and-ids.md), which caused both.

| Id | How it shows | Cause | Left to try |
|---|---|---|---|
| last-1 | A set-up sends, and then calls a `make(context)` that a subclass overrides. 10 of 10 reports on the base's kind are false | `Forecast.follow` reads the method of the class that the call names | A virtual call that can be overridden makes the kind unknown |
| last-2 | A set-up in the actor's own companion sends, and then branches or calls `start()`. 20 of 20 violations lie under a gap, which 0.2.0 reported | The forecast gives up, though its only candidate has the author's own kind | Keep that kind |

The fix was not undone, since 0.2.0 silently missed the real kind's violations in such set-ups. Neither idea has been tried.

**Test.** `lab/finds/run last`, expected to fail. The controls pass.
