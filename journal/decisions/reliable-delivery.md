# Reliable delivery is transport

**The problem.** Its controllers were recorded as actors with unknown causes. So `through Teller` reported 32 of 32 correct flows with no assumption, and `must cause` left all 32 unchecked (reliable-delivery-hides-causes).
With work pulling, each trigger of a `must be caused by` was a suspect.

| Option | Verdict |
|---|---|
| Keep them as actors, and let `through` pass them | One controller serves all entities, so it would order them by accident, as a shard region would. Causes would stay unknown |
| Plain relays, which order nothing | A consumer that has a helper confirm gets its next message only after that. Dropping this order gives false reports |
| Relays for the application's messages, with an order of their own for confirmations and demand | Chosen |

**Messages.** Each keeps the stamp of its first send through every controller, with no record, until the consumer's controller answers it with a `Delivery`. That strand also waits for the controller's own order, which holds that consumer's confirmations, and not the messages that it holds back.

| Where a message waits | How its stamp is found again |
|---|---|
| A stash | As in any relay |
| A producer's controller, which may repeat it or split it into chunks | By sequence number. The controller takes one message for each `RequestNext`, and that names its first number |
| The buffers of sharding and of work pulling, and a write to a durable queue | Their entries carry it |
| A durable queue, from an earlier run | It is not. The past is unknown |

A table from the message's object to its stamp would need no hooks, but a case object or a constant text is the same object each time. `ReliableIT` sends only such a job.

**Demand has no cause.** A controller answers each message with the next `RequestNext`. Were that a cause, each message would cause all later ones, and every chain would run into its limit of 1,000 events.

**Receipts.** One confirmation can release many, after a lost acknowledgement. So each receipt is caused by its own message, and is joined to whatever released it.

**Cost.** It was not timed. A controller writes one record for each confirmation or demand that it takes, and three for a delivery, where it used to write a step for every message.

**Tests.** The find, which now has 144 of 144 verdicts right and no gap. work-pulling-hides-causes has two members, and a worker that ends: 140 of 140. `ReliableIT` plays point to point, chunks, work pulling and sharding, each with and without a durable queue, and each with a consumer that ends before it confirms.
