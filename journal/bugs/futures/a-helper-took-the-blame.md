# An actor that waited for a pool was named as the sender of another's task (jvm-10)

**Found by** the test of the agent inside real JVMs.

**How it showed.** 10 false reports of 10, by `never Shipment sends Release`.

**Cause.** A forked task with no set-up went on in whatever its thread was doing. That is right for `invoke`, but a giver with no past left no note either.

**Fix.** Every fork leaves a note. A root's task, and a library's, run in a frame of their own if the thread is busy with something else.

**Tests.** `helpsWithARootsTask` in `OrderIT`, and `invokesItsOwnTask` for what must stay.

**Cost.** One store and one compare-and-set for each task that a root forks.
