# A killed container loses only what it owed

A container's death took the agent's process with the application, so the ring was never read. All of the node's last moment was lost, and its gap
stayed open until an operator closed it. In a fleet that is the usual death.

## Decision

The shared file outlives the container. The application and its sender each lock a byte of it, and whoever gets both locks knows that they have ended.
That sender runs the usual `Encoder` over the rest of the ring.

| The finder needs | So the sender keeps, in the same file (`SavedNode`, 3 MB) |
|---|---|
| The batches that no monitor has, and the ring's position after the last | `SavedBatches` |
| The dictionary and the assignment | `SavedNode.Readings` |
| The tentative, withdrawn and undecided steps after that batch | `RecordCopier.tables`, in two copies that batches use in turn. Beside each batch, a full table would have pushed the batches out |
| To know of a loss that was taken and not yet declared | A flag in `Losses` |

A send's record is published before the message leaves, and a receive's before its handler runs. All else may have been owed: unnamed steps, outcomes of
tentative steps, events that are recorded after the fact, and half-written slots, which are blanked. That is the scope `OWED`, from the last batch until the locks
were taken. No record names an owed one, so an order can leave it only for the next incarnation of an actor of that node (`KilledHosts`).
In any doubt the finder declares a plain loss. [The docs](../../docs/losses.md#killed-containers) list those cases.

## Measured

Single runs on four cores of a crowded machine, so they are counts and no timings. None had a false report or a silent miss.

| Real Pekko in PID namespaces, 8 kills at random moments | Sends in the application's log | Judged | Violations reported | Unchecked |
|---|---|---|---|---|
| `lab/finds/run fleet-successor` | 65,361 | 65,361 | 322 of 322 | 0 |
| The same, once batches were columns | 62,486 | 62,486 | 309 of 309 | 0 |
| `fleet-host` | 64,481 | 64,481 | 319 of 319 | 0 |

No message happened to die undelivered in these runs, and they were not made on 0.5.0.

| Simulator, `--deaths container` | Result | Limit |
|---|---|---|
| `fleet-dead-node` | 0.1% unchecked; 111 of 114 reported | Kept |
| The same, later, at a load average of 78 | 3.4% unchecked and 23% under gaps, probably from overload; 101 of 118 reported | **3%, broken** |
| `fleet-churn` | 4.7% without `KilledHosts`; 3.7% with it, three times | Kept |
| `fleet-long-window` | 84 of 92 reported, twice, which is 8.7%; 10.9% and 23.4% when more crowded. A lost machine gives 6 or 7 of 92 | **5%, broken** |

The property test draws such deaths in seeds whose billions digit is 6. It had no failure in 1,500 seeds each from 6000001000, 76000001000 and 136000001000.

## Why `fleet-long-window` failed

In eight violations the acknowledgement and the release lay on either side of the owed time, and the search could not rule out a path through an owed step.

| Option | Verdict |
|---|---|
| A shorter default for the witness | It would only hide the cause |
| End the owed time at the latest stamp that arrived | Not built. It adds work to every remote receive. And it helps only short flows: one of two minutes has six kills in it in [the fleet load](fleet-day.md), however short each is |
| Count the owed steps in the segment | Not built. It is exact, but costs two atomic writes for each such step |
| **Note once that the JVM has ever owed a step** | Built. It costs one read for each such step |

Reading the agent showed that few steps can be owed at all. A typed actor's are written as tentative before the handler runs, and a plain classic actor's at once. Only a classic actor that can stash
owes those that no rule names. An entity's start has no cause, and a write's mark comes before its bytes. So a JVM with no such actor declares `OWED_EVENTS`, and no order can come into what it lost.
An order can still leave a recorded step for the next incarnation, with no stop between them. The search knew that case from twins. A replay of a journal that the kill cut short orders nothing, like one that fails.

`fleet-long-window` then had 92 of 92 reported under both rules, and `fleet-dead-node` 114 of 115, each in one run on eight quiet cores. The simulator's actors write each step first.
An application with classic stashing actors gains nothing.

The property test takes the new scope whenever a node happens to owe only such events. One of 3,500 seeds failed, 16000001951, and it has the old scope: the node owed an entity's start together with its first step.
No agent does that, since it writes the start before any step, and `KilledHosts` relies on it. The test no longer draws it.

## Three things that the ring did not have

Each has a test of the records, and none has one of a verdict.

| Find | Cause | State |
|---|---|---|
| `killed-send` | A message with no past got its send together with its step, which may be owed | Fixed. If a rule names the send, it is written before the handler runs, as it is for a tentative step. That still missed a factory's message that lay in a mailbox, so what sharding sends is now written at once |
| `killed-reply` | A framework's function may only pass a reply on, so its receive waits until the callback sends, waits or ends | Fixed. The segment counts such running callbacks |
| `killed-number` | The finder lacks the dead sender's tables of tentative and withdrawn steps | Fixed. They are saved with each batch, as are the records that await an outcome. A test runs one random script twice, kills one of the two senders, and demands equal records |

The engine could instead let `OWED` hide each pattern that such an event can match. But a pattern does not show it: an entity's factory sends the application's own
classes as the framework, and any class can be a reply. Every `any sends` and every `receives` would be undecided after each kill.
Writing the reply's receive early would invent one wherever the reply is passed on. So the segment has a count of such running callbacks,
and the finder adds the scope `OWED_RECEIVES` if it sees any. A plain loss came first, but it also took the rules on sends, which had been decided.
It remains for a reply with no past, whose send is written with its receive.

- Only a reply whose receive a rule names is counted, so other applications pay one look-up for a callback and no shared write.
- `zipWith` had the same fault, and so had `System.exit` during such a callback, which now waits 50 ms for it and then declares a loss.
- The first version counted a callback until its end. A breaker's test runs inside the callback that has just passed the reply on, so that gave a loss
  though the receive was written. The count now falls when the reply is passed on.

## Wrong turns

- Reading headers only from pieces that hold records lost notices and gave silent misses. `RemovedNodeTest` and the property test caught it.
- Counting the 3 MB in the room that a container needs would have made a gap of each node whose limit followed the docs exactly. They now come out of the margins, which were not measured again.
