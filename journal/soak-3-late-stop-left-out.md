# soak-3: a report left out a matching event that came too late (open)

**Found by** the property test, in 1 of 320,000 cases. 0.4.0 has it too.

**How it shows.** In seed 32000123368, `must cause Named(x) stops ... through Hub within 1ms` is rightly reported as broken. The actor did stop, after the deadline, and the report should show that stop but does not.
The verdict and the links are right.

**Cause.** Not traced, and no fix was tried.

**Test.** `lab/finds/run soak-3`.
