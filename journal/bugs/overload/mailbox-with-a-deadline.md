# Under a window of time, each message in a long mailbox cost a vain search (mailbox-with-a-deadline)

**Found** while [triggers under a window of steps](../../decisions/sleeping-triggers.md) were put to sleep.

**How it showed.** 200 messages that lay in a mailbox for 12 s cost 400 questions, and none of them found anything.

**The cause.** A send whose first receive has not been told within 10 s asks 78 slices for it, since a slice's owner may leave a witness out. Nothing said whether one had.

**The fix.** With its cells, a slice names the sends that it has received without telling their keys, as at most 64 ranges of ids. A partition keeps those for 15 s (`UntoldReceives`), and asks only about a send that one of them may hold.
It asks as before after a hole, a takeover or a change of the rules, and beside a step that is undecided. So every witness that was found is still found.

A flag for each slice would have been shorter. But a small round of the exchange is often left out, and one such slice in 78 would have had every send sought. A highest id for each node fails in the same way.

**Cost.** Up to 1 KB in each message of cells, and the peers' protocol 16.

**Tests.** `LongMailboxTest.norIsOneUnderAWindowOfTime`, which was expected to fail, and `IdRangesTest`. `OldAckTest` passed with the seek switched off altogether, so `UntoldReceiveTest` was added, which does not.
