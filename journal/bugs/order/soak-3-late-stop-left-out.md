# soak-3: a report left out a matching event that came too late (fixed)

**Found by** the property test, in 1 of 320,000 cases. 0.4.0 has it too.

**How it showed.** In seed 32000123368, `must cause Named(x) stops ... through Hub within 1ms` was rightly reported as broken. The actor did stop, after the deadline, and the report did not show that stop.

**Cause.** Not the stop, as we had guessed. The trigger was a sequence that began before its history's end and finished after it. The end freed the first event, so the next visit found no trigger whose report could grow.

**Fix.** An end frees no earlier event of a sequence while that clause has an open trigger.

**Test.** `HistoryEndTest`, and `lab/finds/run soak-3`.
