# noted-22: a Kafka read is linked to another record with its offset, timestamp and sizes

**Found by** a review of the limits that the manual and the journal state, and then shown on real processes.

**How it showed.** A program with no agent made a topic anew, and wrote a record with the timestamp and sizes of a monitored one. Its read was linked to the old write. That gave a false report with no assumption, and a silent miss.

**Cause.** The proof has only the timestamp and the sizes. If both writes are monitored and in the rule's window, the link is unsure, as it should be.

**Fix.** Placings and reads have a second proof, a code of the batch's producer id. It is compared only if both have it, so agents of 0.6.0 still link with new ones. A read with another producer's id is an unsure link, as one with another timestamp is.
We had feared a change of format. But shapes name their own fields, and a witness only ever proves an order: if its two codes differ, a search decides.

| Other option, not built | Why not |
|---|---|
| A hash of the bytes | It tells of the payload, and equal records still defeat it |
| The topic's id alone | Clients before 3.1 do not know it, and a producer's can be out of date by minutes |

**Cost.** Each Kafka read and placing has one more number. While only one end has a new agent, each verdict across that topic takes a search. Neither was timed.

**Without idempotence (noted-22b).** Such producers all have the id -1, so their records have a third proof, a code of the topic's id. It too is compared only if both ends have it.
It could not take the producer's place: an old client's record would then fit any producer, or no newer client. A client whose id is out of date gives suspects until it fetches its metadata again.

**With no topic's id (noted-22c).** Clients before 3.1 keep none, and old brokers give none. Only the payload could tell such records apart, so this stayed open for one release.
Now a record of a producer without idempotence has no position at an end that knows no topic's id: it is an exit or an entrance.
To call every client before 3.1 unknown was the simpler fix. It would have given up the idempotent producers' links, which are sound, and missed a new client on an old broker.

**Tests.** `CrossingsTest.aRecordOfAnotherProducerOrTopicIsNotLinked`. `KafkaIT` now links only if both ends give one producer and one topic's id. Also `lab/finds/run noted-22`.
