# retry-1: a message is received twice if its handler looks into a Kafka record and then stashes it

**Found by** the test of the fixes to tasks, futures, Kafka and calls.

**How it showed.** An actor called `key` on a record in its message, and stashed that. All 20 correct flows were reported, with no assumption. 0.6.0 passes, so the fix of bridge-14 brought it.

**Cause.** `Crossings.readAgain` opens the frame, which settles the step before the handler can stash.

**Fix.** While a step is unsettled, `Activation.postpone` keeps its repeated reads. They are recorded right after the step, or between steps if the message is stashed.
The actor has seen the record either way, and a queue may have brought it, so the read is not dropped.
Recording them with the other looks (`Frame.recordLooks`) was rejected: a typed actor that looks and then unstashes would have the read after the unstashed receive.

**Cost.** Two small objects for each such read. A handler that looks into more than 100,000 records without a send is settled as before, which bounds the memory.

**Not covered,** from reading. A record's first read still settles the step, as when the handler itself polls or iterates a batch.
A read between steps is not caused by the stashed message, so a `through` may take it that a queue brought the record.

**Tests.** `KafkaIT.aMessageThatIsStashedAfterALookIntoARecordIsReceivedOnce` found two receives without the fix. Its row `after the stash` checks that the order is kept.
