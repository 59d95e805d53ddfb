# A timer that is set after a write may lose its cause (timer-after-a-persist-loses-its-cause)

**Open.** It is probably caused by one of the fixes after 0.8.0.

**Found** by `lab/finds/random/braid/run.py 10`, with [its usual ways](../../decisions/testers-of-0.8.0.md#the-record-of-requests), `MONITORS="kill pause"` and `NODES="term kill-jvm"`.

**How it showed.** Under `when Q receives X must not be caused by Q persists E within 12s`, two runs on 033da1690 missed 3 and 2 violations with no gap, and their stories said `held`. Each run had about 2,000 triggers, and its misses lay in one flow. The first came before any fault.
Two runs on 0.8.0, with 1,657 and 7,543 triggers, missed none. The larger one had no faults, and its counts of triggers differed from the checker's, which was not looked into.

**The cause is not traced.** In both flows the classic persistent entity took its first message, persisted an event, and set a timer in that event's handler. Every missed trigger descends from the timer's message.
So look first at what causes a timer that a `persist` handler sets, and at whether the checker is right that the write does.

**Test.** `lab/finds/run timer-after-a-persist-loses-its-cause` draws the same rules with no faults. It depends on timing.
