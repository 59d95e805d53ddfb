# A key's searches took so many rounds that `checkedThrough` stood still

**Found by** the property test: seed 130030039670 (archive-rounds) and seed-7160200300159.

**How it showed.** On a slow network, with slices that expire at once, `checkedThrough` did not move for 13 s, and later violations had no answer when the case ended. The two looked alike, and had different causes.

## One event at a time (archive-rounds)

**Cause.** A trigger was held against one candidate after another, and each took two to six rounds of questions. A hot key has dozens, so one visit took 263 rounds.

**Fix.** Once a key has asked the archives eight times, the next candidates' searches share the rounds of the one that waits. As many begin as have settled nothing so far. No visit of that case now takes over 60 rounds.

**What failed.** The questions of one key differed only in a slightly earlier start, so we first doubled the time of a repeated question. That changed nothing, since each search keeps its own answers. Searching ahead in recent slices too let a costly rule keep its monitor 7.1 s behind in `CostlyRuleTest`, which allows 6 s. Applying the limit of 80 rounds to these questions would have given up verdicts.

## A costly look in every slice (seed-7160200300159)

**Cause.** No visit took over 60 rounds. But a trigger that waits for a slow handler is judged again in every slice, with its searches and its chain, in about 40 rounds each time. It holds `checkedThrough` back for 6.7 s of checked time, which so took over 13 s to pass.

**Fix.** After a visit of 16 rounds or more, such a trigger rests for a second, or until its wait ends or its own event is confirmed. It rests only if it holds `checkedThrough` back or lies under a gap.

**Cost.** Its report can come a second later.

**Tests.** Both seeds are in `RareCasesTest`, and failed before.
