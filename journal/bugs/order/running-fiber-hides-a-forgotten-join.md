# A fiber that was still running hid its forgotten join (running-fiber-hides-a-forgotten-join)

**Found by** a tester. 0.8.0 has it too. A child had its answer and went on waiting for something else. Its scope, parent, supervisor or `cancel` ended it, and the release after that was held in all but one of 60 flows.

**Cause.** [Only a fiber that had ended](forgotten-join-is-hidden.md) passed on no more than its deeds. One that was interrupted woke its canceller with its whole past.

**Fix.** Once its finalizers have run, a fiber that another's interruption has ended goes on in a frame that has only its start, its deeds and its interrupter. Whoever it then tells gets no more. That also covers the losers of races and time-outs.

The first version lost a scope's members on ZIO 2.0.22 and 2.1.6, which `agent/releases` showed. There a scope's join is put off until the next record, and the deeds were taken before that.

It cannot be done as the interruption begins. A finalizer that was installed after the answer surely follows it.

**Tests.** `*-forgottenRunning-*` in `LibrariesIT.waitsAreNeverRaces`, and the find.

## Still open: dispatcher-hides-a-forgotten-join

The end of cats-effect's `Dispatcher.sequential(await = false)` comes after the answers that its effects have had, though it would have cancelled a slower one.
Its worker takes from its queue, and completes each effect's promise, where it cannot be cancelled, so both count as sure waits. Exempting both changed nothing in 9 of 10 flows, and was taken out again.
The past still came by way of the frame that takes the worker's last message. The supervisor that restarts the worker may carry it, which was not traced.
