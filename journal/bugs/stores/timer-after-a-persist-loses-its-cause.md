# A timer that is set after a write lost its cause (timer-after-a-persist-loses-its-cause)

**Found** by `lab/finds/random/braid/run.py 10`, with [its usual ways](../../decisions/testers-of-0.8.0.md#the-record-of-requests), `MONITORS="kill pause"` and `NODES="term kill-jvm"`.

**How it showed.** Under `when Q receives X must not be caused by Q persists E within 12s`, two runs on 033da1690 missed 3 and 2 violations with no gap, and their stories said `held`. Each run had about 2,000 triggers, and its misses lay in one flow. The first came before any fault.
Two runs on 0.8.0, with 1,657 and 7,543 triggers, missed none. The larger one had no faults, and its counts of triggers differed from the checker's, which was not looked into.

A third run, with no faults and three flows a second in each JVM, missed 8 of 4,809 violations.

**Cause.** The fix for atomic writes had caused it. A send that has no record of its own takes the causes of its actor's latest record. That fix made a classic `persists` the cause of its handler only after the mark for the confirmation had been written, and that mark still named the command. So the handler's timers, callbacks and unnamed sends skipped the `persists`. A send that a rule names has a record with its own cause, and the tests had only those.

The first guess was the entity's first message, which both of the first flows shared. It played no part.

**Fix.** A single event becomes the cause before its mark is written, as in a typed actor. In an atomic write other records lie between an event and its handler, so the handler goes on under a new record that the event causes.

**Tests.** `WritesIT.aWriteCausesWhatItsOwnCallbackSends` crosses ten kinds of write with five ways to send. Four kinds failed without the fix. `lab/finds/run timer-after-a-persist-loses-its-cause` takes the place of Braid's run, which needed luck.

**Cost.** One more record for the first handler of a classic `persistAll` that a rule names, if it sends.
