# untidy-3 and untidy-4: what 90,000 more untidy cases found

**Found by** the property test.

## untidy-3, seed 31000070096: a silent miss (fixed)

**How it showed.** An entity had a twin on another node. Its id began to be hashed, and a trigger of one twin then held through an event of the other.

**Cause.** A hand-off that is too old to read is taken on trust unless the entity ever lived twice at once. Hashing gives the entity a new identity, under which its earlier start is not known.
That doubt was raised only from the first start or stop in the new form, which here was the twin's, after the trigger.

**Wrong guess.** We first suspected the witnesses, which know an actor by its identity alone.

**Fix.** The change of form counts if it shows at any time up to the question's end.

**Test.** The seed, in `EngineAgreesWithVerifierTest`, seen failing. **Cost.** None.

## untidy-4: a chain left out a match or a path (fixed)

In three cases the verdict was right and every link was real, but the chain lacked something. All three have an entity that lives twice at once.
The engine was wrong in each, and the verifier is unchanged.

| Seed | The chain lacked | Cause |
|---|---|---|
| 31000077021 | A match that counted towards `3 distinct` | Its path led from a stop to a later start. Once two incarnations overlapped, a search crossed no hand-off of that entity, because it could follow only one |
| 31000080393 | The path to the actor's first step | The same |
| 31000073562 | One of the three nearest matches that are not ordered before the trigger | The walk of a hot key proved the violation. At the next look the key was no longer hot, the search from pair to pair was in doubt, and the report stopped growing |

**Fix.** Among twins, a search goes from a stop to every start in the same cluster that is later by more than the clocks' error, as the contract says. Finding no path still proves nothing.
Step counts still cross only a sure hand-off. A missing earlier event that has been reported stays a violation when a later look is in doubt.

**Wrong guess.** We first took all three for orders that the engine cannot know.

**Tests.** The seeds, in `EngineAgreesWithVerifierTest`, and `IncarnationsTest.aTwinDoesNotHideTheWayFromAStopToALaterStart`, all seen failing.
20,000 new cases then passed, 8,000 of them with twins in one JVM or incarnations that never stop.

**Cost.** A search that meets twins can read more records. That was not measured.
