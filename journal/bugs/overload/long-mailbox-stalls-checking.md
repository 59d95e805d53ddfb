# One actor with a long mailbox made every rule late (long-mailbox-stalls-checking)

**Found** by a tester of 0.8.0, in one JVM with no fault.

**How it showed.** An actor got 8,000 messages a second and handled 4,000, under a rule `within 5 steps`. Checking fell 44 s behind, and two thirds of another rule's reports were late.

**The cause.** Each waiting trigger was polled, each count listed the whole mailbox, and each send was put to 78 slices after 10 s.

**The fix** is in [A trigger in a long mailbox sleeps](../../decisions/sleeping-triggers.md). It changes no format, and gives up no verdict.

**Repeated** three times, with five monitors on three cores: each run reported all 220 late bookings, and none of the other rule's 300 or 301 reports was late. The script has no seed.

**Tests.** `LongMailboxTest`, whose cases on visits, listing and seeks fail without it, and `lab/finds/run long-mailbox-stalls-checking`.
