# bridge-18: the records of a retried Kafka batch were not linked

**Found by** the test of the crossings. After a broker's pause, 19 of a batch's 20 records were only under a gap.

**Cause.** A broker answers a duplicate batch with one timestamp, and the client reports that for each record. The log keeps each record's own, so the proofs differed.

**Fix.** If a retried record is told another timestamp than its own, it is placed twice, once with each. A read has the proof of just one.

| Rejected | Why |
|---|---|
| Leaving the timestamp out of the proof | It widens noted-22 |
| Always the record's own timestamp | A topic with `LogAppendTime` really has the broker's |
| Its own if the told one is the batch's latest | That is a guess, and is wrong if the broker appends in the same millisecond |

**Cost.** One more record for each such write. No format changes.

**Tests.** `KafkaIT`'s rows `read older` and `read newer` failed without the fix. Its count of placings now allows for exactly that one more.
