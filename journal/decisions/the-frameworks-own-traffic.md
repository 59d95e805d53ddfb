# The framework's own traffic runs past the hooks

**The problem.** Most calls of hooks had nothing to do with a message of the application's. Each run of a mailbox opened and closed a frame, which took 122 of `sharded`'s 440 cache lines.
Artery's streams asked at each chunk of bytes whether they were the application's. And the framework's work around a journal's write set up callbacks and a timer that no record ever names.

| Route | What it skips | What keeps it exact |
|---|---|---|
| A mailbox that its own dispatcher runs | The thread's frames. Each step has its own anyway | `BareRuns`: all threads take the long way while one has gained a past outside a step, or helps its pool as it waits, and for good once a hook has failed |
| Artery's sockets and streams | All but the test of one field, `Quiet`, which is decided once for each reference and stream | The field is only set for those that move the framework's bytes |
| A stamp in Artery's frame | `ByteBuffer`'s methods: `FrameBytes` has a third of their code | It checks the limit itself |
| A journal's write | The set-up of its own breaker's timer and callbacks, and its resequencer | `JournalRoute`: only the framework's functions, after a call of the journal's own breaker. A plugin's callbacks and breakers keep their past |

An earlier prototype skipped mailboxes and a write's callbacks with no such conditions. It gave a wrong past to a mailbox that runs inside another task, and lost the past of a plugin's callback.

**What it gained.** The first and third routes took `sharded` from about 440 lines to 315, and gained no time. The journal's route is worth about 1.5 points of processor time in `accounts`, and with the sender's changes 2 to 3 of p50.
See [the agent's time](the-agents-time.md), which also divides the cost of mere attaching.

**Tests.** `MailboxScenes` and `WriteScenes`. Four faults were planted, each in one of those conditions. Three were caught at once. The fourth took a plugin's function for the framework's, and needed the scene `pluginsCallback`.

**What failed.**

- The prototype's test for "a reply with no past" also fitted a `PoisonPill` from a plain thread, which then lost its past. `OmissionsIT` caught it before it was released.
- A typed actor publishes each event that it has persisted, which brings a record back. We skipped the event stream's hook for that class, expecting 3.17 records a message in place of 3.5.
  The count did not change, with the skip or without. The actor seems to send the event to the event stream's own actor, and that send has the record. The change was dropped.
