# The recorder: one ring for all threads

## The problem

A monitor can say "no ack exists" only if each node tells it a time before which all its records have arrived: a watermark.
A thread can be descheduled between reading the clock and publishing its record, and the watermark must not pass it.
Application threads may not lock, allocate or make a system call.

## The choice

The first design had a ring for each thread. We built one ring with many producers instead, and never built the other, so
there are no figures for it. The reasons:

- One sequence for each node makes a record's id its position, known when the slot is claimed. A stamp is then that id, and
  "previous record" is a small distance on the wire. Rings for each thread would need the thread in every id.
- The watermark is simple. A thread claims a slot and *then* reads the clock; the sender reads the clock and *then* the tail.
  Once it has drained to that tail, no later record can have an earlier clock. `RingTest` stalls a thread at that very point.
- Memory does not depend on the number of threads.

The price is contention. In a loop that does nothing but record, one thread took 160 ns a message and four took 590 ns each
(first version, which read the clock twice there; busy Xeon). A node that records millions of messages a second on many threads would want the other design.

## What the ring does when things go wrong

- Plain steps are refused at three quarters full, and events that rules name only when it is full. A thread that is refused
  raises a flag. The sender declares a loss for the whole batch, so no thread has to agree with it on a time.
- A `StackOverflowError` between claim and publication would stop the ring for good. The handler marks the
  slot as abandoned, and the sender writes a placeholder and a loss.
- A thread can read the old plan and publish after the new one has begun. Each batch therefore carries the oldest plan
  version among its records, instead of the current one.
- Fields are read before the claim, since a rule's `name()` method may take any time. Hashing happens on the sender.

`recorder/stress/run` races threads on the ring under jcstress, in about seven minutes on two cores. It fails if the clock is
read before the claim, or the header written before the rest.
[shipper-process.md](shipper-process.md) has its layout in shared memory, and `journal/decisions/agent-cost.md` has the attempts to make it faster.
