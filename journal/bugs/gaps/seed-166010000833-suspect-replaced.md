# seed-166010000833: a race's suspect was replaced by one with guessed values

**Found by** the property test, seed-166010000833.

**How it showed.** Beside a silent node, a race had a gap and no suspect with its values. The suspect of that pair named another actor.

**Cause.** A pair has one id, whatever the values of its `when`. This trigger had one sure set of values, and one that only the loss made possible. The first pass showed the sure one. The late pass skipped that as shown already, came to the guess, and stored it under the same id.

**Fix.** A late pass that finds a pair's suspect shown skips that partner for the trigger's other sets of values too.

**Considered and dropped.** Noting shown pairs without their values. A set of values that does not fit the partner would then clear the suspect of one that does. We first blamed the verifier, which keeps the last suspect of each id.

**Cost.** None.

**Test.** `EngineAgreesWithVerifierTest.onViolationsThatOnceHadNoSuspect`, and `lab/finds/run seed-166010000833`.
