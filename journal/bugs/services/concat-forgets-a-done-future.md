# `concat` lost a reply that was back already (concat-forgets-a-done-future)

**Found by** a tester of [the fix for such sources](source-of-a-done-future-hides-a-race.md), which had caused it. 18 of 18 correct flows were reported.

**Cause.** The completion was only a cause of the element, and the maker's wait had hidden two holes in that. `concat` takes a single source's element while the graph is built, where no stage runs. And a stream that sent nothing for the element did not come after it (end-of-a-done-future-has-no-past, 40 of 40).

**Fix.** Whoever takes the element comes after the completion. So a step that builds `x.concat(Source.future(done))` is ordered as it was before.

**Tests.** `sourceOfADone-*` in `OrderIT`, for eight operators, and both finds.
