# A suspend before joining shortens the gap for the time unheard (skew-6)

**Found by** a reading of `Encoder`, and a run with a suspended machine.

**How it showed.** A JVM that could reach no monitor broke a rule 20 times. Its machine was suspended for 30 s, and then it joined. Its `ran-unheard` gap began 26 s after the violations,
so all 20 had neither a report nor a gap, in 2 of 2 runs. With a clock that ran on, the gap covered them.

**Cause.** `Encoder.checkApplication` and the hello's `unheardMicros` count back from the join by the monotonic clock alone, which stands still in a suspend. The wall clock was right throughout.

**State.** Open. `lab/finds/run skew-6` shows it, with `lab/finds/skew/skew-6-frozen-before-joining.py`.
