# A long chain opens as a list (page-49)

## The problem

At 1280 by 800, the page has about 840 by 560 pixels for a chain. A sequence diagram gets 7 lanes and 11 rows into that. The report of `examples/services` had its fork and its match off the screen,
and Ditto's pass through 15 to 20 actors whose names have up to 37 characters. The page also folded by position, with code of its own, and hid the faulty send.

## The options

| Option | Result |
|---|---|
| The diagram, with the monitor's outline in place of the page's folding | Built. Ditto's race still needs scrolling both ways, and the lanes read `ThingEnfor…` and `ThingPersi…` |
| The same, with a panel that repeats the marked rows | Not built. It says nothing that `why` does not, and the hops between them stay out of view |
| A list, with one line for each row and the links beside it, as for a history's branches | Built. It fitted, but a source line cut the trigger's message short: `sends ModifyAttributeRespo…` |
| **The same, with a second line for each marked row** | The part and the source line go there. Lines shrink from 22 to 16 pixels if all then fit |

The diagram stays, and is the default whenever all of it fits, since lanes show best who talks to whom. Both draw one `Layout`.

## Two states, and no unfolding in part

One click could have opened one fold. But the links between its events and the other shown ones would then have to be worked out again in the page, and a link that is left out looks like a race.
So a click opens everything, at that place. The page has no folding and no ordering of its own any more: the API gives the events in reading order.

The diagram needs an end for each arrow, so it takes a send's receive out of the send's row. That receive keeps its own place if it was overtaken.

## Wrong guesses

- The room for the list was first measured before its bar was drawn. That left the trigger's line 20 pixels below the window, which only the test with the longest outline showed.
- "Missing: PolicyCreated" under a row that persists `PolicyCreated` reads as a contradiction. "Was due here" was false for a match that came late. It is now "Needed".

## The exports

Mermaid draws the outline, with dashed arrows for paths. OTLP has a span for each row, and keeps the folded events as that span's events, so that nothing is lost. `--full` gives both as before.

Pictures at 1280 by 800 of `examples/services`, and of Ditto's report of 291 events, had the trigger, the match, the fork and their lines in view. So had the line of `Receipt`.

From the page's pictures alone, the model that wrote the page named the faulty line of all five programs of `lab/plants`, whose sources it had not seen.

**Tests.** `web/test/chain.js` asks the browser itself what is in view, for an outline of 24 rows and 312 events. `ExportTest`.
