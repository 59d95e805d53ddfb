# seed-160400000203: a takeover with no checkpoint counts a moment twice

**Found by** new seeds of the simulation. **Open.**

**How it showed.** Nine seconds into a run, one monitor was cut off and another paused. The rule then had 24 reports and counted 25 violated triggers. The reports were right.

**Wrong guess.** That a count was ahead of a report whose chain was still being made. Both figures stayed for 2.5 s more.

**Cause, in part from the code.** The new owner judged a violation of 8.2 s again, with the same code, so `ViolatedCounts` is not to blame.
An owner with no checkpoint counts from the `checkedThrough` that it sees, and the ledger adds its share to the old owner's. If a later statement of the old owner is still on its way, both shares cover that moment.

**Not tried.** A share has no counts by time, so the ledger cannot take the overlap out. The new owner would have to begin its share again once the ledger has refused the old one's writes.

**Test.** `lab/finds/run seed-160400000203`, expected to fail.
