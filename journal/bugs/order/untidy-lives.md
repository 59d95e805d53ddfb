# Untidy lives in the property test, and the two bugs that they showed (untidy-1, untidy-2)

**Found by** the property test's new twists, which someone wrote who had not written the fixes for incarnations.

A million tidy cases had missed every find about names, twins and removals. Seeds from 10,000,000,000 on now have incarnations that never stop, twins in one JVM, another service with the same entities,
and a removed node that runs on. On f7636bf9, with what its protocol lacks left out, 32 of the first 600 fail: 29 false links and 3 misses. On this release before the two fixes below, 2 of 4,600 did.

The verifier needed no change. The other service's entities are plain actors in the ground truth, and only the agents call them entities. The ground truth knows no removal, so the removed node hosts none.
Journals, second start records and a restarted agent's process are not drawn.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| untidy-1, seed 10000002815 | A false report under `through` | A path may pass the two events' own actors, and an entity of another cluster with the same name counted as one of them | `Passage` and `Witnesses` ask whether the two share a cluster. Otherwise the path is unknown |
| untidy-2, seed 10000004932 | A report with a false link between twins in one JVM | The step count noted its latest actor, then asked a question. On the second try it compared that actor with itself | The note is written after the last question |

A persistent actor's namesake still counts as its own actor under `through`. To doubt it would put every move between two JVMs with no cluster under a gap. No case has shown it.

**Tests.** `IncarnationsTest.aPathMayPassTheTriggersNamesakeOnlyWithinOneCluster` and `StepWindowTest.norAreThoseOfATwinInTheSameJvmWhoseOrderTakesAQuestion`, both seen failing, and the two seeds.

**Cost.** One look-up for a witness of an entity under `through`. It was not timed.

**A try that failed.** Drawing `ENTITY_RULES` for any untidy case hung the drawing of rules, which has no time limit: with some twists no such rule compiles.
