# untidy-3 and untidy-4: what 90,000 more untidy cases found

**Found by** the property test.

## untidy-3, seed 31000070096: a silent miss (fixed)

**How it showed.** An entity had a twin on another node. Its id began to be hashed, and a trigger of one twin then held through an event of the other.

**Cause.** A hand-off that is too old to read is taken on trust unless the entity ever lived twice at once. Hashing gives the entity a new identity, under which its earlier start is not known.
That doubt was raised only from the first start or stop in the new form, which here was the twin's, after the trigger.

**Wrong guess.** We first suspected the witnesses, which know an actor by its identity alone.

**Fix.** The change of form counts if it shows at any time up to the question's end.

**Test.** The seed, in `EngineAgreesWithVerifierTest`, seen failing. **Cost.** None.

## untidy-4: a chain leaves out what twins may have ordered (open)

In three cases the verdict is right and every link is real, but the verifier misses something in the chain. All three have an entity that lives twice at once.

| Seed | The chain lacks |
|---|---|
| 31000073562 | One of the three nearest matches that are not ordered before the trigger |
| 31000077021 | A match that counted towards `3 distinct` |
| 31000080393 | The path to the actor's first step |

By our reading the engine does not know these orders, and the ground truth does. No fix was tried. `lab/finds/run untidy-4` is expected to fail.
