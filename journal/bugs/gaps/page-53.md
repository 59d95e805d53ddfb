# A suspect was listed twice

**Found by** a tester of 0.8.0.

**How it showed.** Coverage had 82 suspects, and Suspects 79.

**Cause.** A suspect that was stated again under another part was listed under both.

**Fix.** The ledger lists it under its first gap only. Readers drop the repeats that 0.8.0 has stored within one incident.

**Test.** `SearchTest.aSuspectIsListedUnderOneGap`.
