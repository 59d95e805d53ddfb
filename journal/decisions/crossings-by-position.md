# Hooks for journals' queries and Kafka

## The problem

Two services were joined by a query or by Kafka. All 40 verdicts of the correct system were reports (`lab/services/run`), since no order passed between them.
A header would carry a stamp, but a Kafka value of 1,048,489 bytes was accepted without one and refused with one of 32 bytes, and a journal has no room for one.
So each side records a position, and the monitors join them.

## Where a Kafka write is recorded

| Place | Verdict |
|---|---|
| Entry to `KafkaProducer.send` | A record that cannot be serialized, or is too large, would be an exit. Kept only for a client that is not understood |
| Return from `send` | The record can be read, and the JVM killed, before its write is recorded |
| Return from `ProducerBatch.tryAppend` | Chosen. It runs on the caller's thread, under the lock that the I/O thread needs, and has one signature from 2.7 to 4.4 |

The client's own callback object holds the write, and survives the split of a batch. Its `onCompletion` records the position.

- **Proof.** Container images share a cluster id, and a topic that is made anew repeats its offsets. So a link also needs a code of the timestamp and the two sizes.
  The topic's id was rejected: old clients lack it, and a producer's metadata may still have the old one. An application that sets equal timestamps on records of equal sizes defeats the proof.
- **Retries.** Any retried batch is an exit as well. Without idempotence it may have left a copy. With it, we did not want to rely on the timestamp in the broker's answer to a duplicate.
- **Transactions.** A `read_committed` reader also waits for the commit, so a service may rightly send early and commit late. Linking only the send would report it.
  A commit is one more write for each batch, which both sides know by its first offset. One for each record would double the records, and keep all of a transaction's in memory.
- **Unknown versions.** Making the node unchecked would undo verdicts that have nothing to do with Kafka. The hooks on public methods find every write and read anyway, so those become exits and entrances.

## Where a read is recorded

| Place | Verdict |
|---|---|
| Where the record or envelope is made | A whole batch would come before its first element |
| `value()` and `event()` | A reader that never looks inside would be reported falsely. Kept only for a thread that got a record by an unseen queue |
| The poll's iterator and lists, the connector's `createMessage`, and a stream's `push` | Chosen |

**A wrong guess:** that an envelope's first `push` hands it to the application. The JDBC plugin runs a stream of its own into `Sink.seq` for each batch.
The test with a mock journal passed, while the real plugin put each capture before its own request's news.

| Races reported, of 40 | Reading at any push | Leaving out the plugin's own stream |
|---|---|---|
| `projection` | 10 | 34 |
| `outbox` | 6 | 34 |

The other six were not traced. One stream and three docks can truly order them by accident. Both Kafka cases report 40.

An envelope names no writer, and two journals can share persistence ids. A hook in each plugin would give it. Instead the agent notes the last `PersistentRepr`
whose timestamp a thread took, and believes it only if the envelope gets the very same string, number and timestamp. A copied envelope gets its writer the same way.
A plugin that makes envelopes straight from rows gives none, and its order is unknown. The store's own timestamp could be its proof, given a hook on that plugin's writes.

`persists` is recorded when the journal answers, so it comes after the write, and maybe after the read. A link to the write alone would not order it.
So an event whose `persists` a rule names gets a second mark, and so does each event that is written while that one is unconfirmed.

## Cost

`lab/services/cost`: processor time of all Java threads for one small record, in ns, in three alternating runs on four cores. The agent's own process is not counted.
OpenTelemetry 2.34.0 exported nothing.

| | Publish | Read |
|---|---|---|
| No agent | 1,506, 1,502, 1,472 | 878, 794, 799 |
| This agent | 2,161, 1,981, 2,681 | 1,073, 1,029, 1,292 |
| OpenTelemetry | 5,453, 5,787, 5,047 | 2,782, 3,146, 2,815 |

A later run also timed an HTTP call that one JVM makes and serves, in µs. Other work crowded the cores.
The spread of a call's time is larger than anything that either agent adds, so it shows nothing.

| | Publish, ns | Read, ns | Call, µs |
|---|---|---|---|
| No agent | 1,629, 2,186, 1,987 | 941, 1,268, 1,112 | 557, 597, 582 |
| This agent | 2,631, 3,172, 2,648 | 1,450, 1,670, 1,437 | 580, 457, 440 |
| With `link-hosts` | 2,644, 1,947, 2,706 | 1,294, 985, 1,430 | 578, 387, 643 |
| OpenTelemetry | 6,413, 3,783, 6,374 | 3,782, 2,328, 3,946 | 598, 513, 440 |

### A call

It took three tries on quiet cores to see a difference. Each cell has three rounds, in µs.

| Method | Calls at once | No agent | This agent | With `link-hosts` | OpenTelemetry |
|---|---|---|---|---|---|
| In turn on four cores, after 80,000 calls; stopped after one round | 1 | 689 | 845 | 821 | 717 |
| | 16 | 299 | 345 | 399 | 338 |
| Two cores each, after 240,000 calls | 1 | 369, 352, 422 | 433, 417, 435 | 502, 454, 447 | 476, 472, 392 |
| The same again | 1 | 271, 333, 338 | 354, 358, 290 | 377, 352, 437 | 326, 377, 361 |
| One core each | 1 | 170, 182, 201 | 243, 238, 220 | 227, 194, 237 | 240, 213, 203 |
| | 16 | 91, 101, 100 | 145, 136, 130 | 116, 140, 145 | 144, 104, 117 |
| **All four share one core** | 1 | 140, 142, 160 | 179, 176, 198 | 187, 180, 191 | 177, 155, 194 |
| | 16 | 75, 71, 71 | 101, 92, 105 | 110, 99, 102 | 90, 92, 109 |

The aim was to add no more than OpenTelemetry does. By the last method a call misses it by 2 to 11 µs, which is less than the spread of OpenTelemetry's rounds.
A profile had nothing large to cut: no method of the agent took over 1% of a call. The largest were `ElementRecorder.inHand`, the interface calls of the streams' hooks and the clock,
and with `link-hosts` the signatures took 1.2%. A call allocates 11,900 bytes, against 9,600. Not following elements inside Pekko HTTP's own streams might save the most, and was not tried.

## Under load

`lab/services/awkward`, at about 100 shipments a second, with one monitor, the servers and the services all on four cores. One of its three rules reports every shipment.
Each row is one run. None had a false report, a false link or a silent miss.

| Run | Violations reported | Only under a gap | Gaps |
|---|---|---|---|
| `load kafka-plain`, while a chain went through 10 s of the polling thread's reads | 850 | 3,350 | 48 |
| The same, with chains that stop at its latest read | 4,200 | 0 | 15, all of that rule, for its share of the work |
| `load kafka` | 3,223 | 977 | 557 |
| `faults kafka-plain`: a rebalance, and two services killed | 6,830 | 1,409 | 150 |

In `load kafka` no `through` held, because a stream did not yet [keep each element's causes](elements-in-streams.md).
After the kills, races stayed suspects, since the lost nodes lay within the rules' windows.
