# Violations beside a lost node had a gap and no suspect

**Found by** the property test, as seed-100000002512, seed-100000007465, seed-100000008579 and seed-166012000057.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| The first three | All events of a `when` sequence had arrived, and the rule was broken. The gap blamed a crossing | An unknown order is presumed only if a loss is to blame. A search names one doubt, and for that of a crossing no loss was looked for | `Suspicion.isBesideLoss` looks for one as for any unknown order. Forbidden events and races had the same condition, and share the fix |
| The last | A killed container's records came late, and the trigger's handler had not ended | The late pass made the suspect while it still awaited the outcome, for which no loss is to blame. So it was dropped as one that the first pass had shown | It is news if a loss lies beside it |

Presuming the order at every crossing would be simpler, but [would post suspects in a healthy system](../../decisions/suspects.md).

**Cost.** More suspects around a loss where crossings are in use. We did not measure how many.

**Test.** `EngineAgreesWithVerifierTest.onViolationsThatOnceHadNoSuspect` has the four seeds, each of which failed before.
