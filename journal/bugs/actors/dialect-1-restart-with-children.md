# dialect-1: a typed restart counts a step for each child that it stops

**Found by** the test of ordinary programs on Akka, Pekko and Scala 3.

**How it showed.** A truck with four children failed in one step and confirmed in the next. All 10 trucks were reported under `within 5 steps`, and under `never Truck receives Terminated`. It shows on Pekko 1.7.0 and Akka 2.6.21.

**Cause.** The supervisor watches and stops the children, and takes their `Terminated` itself. The agent records the step as the notice arrives.

**Fix.** A signal that reaches a supervisor during a restart is kept, stashed or dropped, and never handled. So its step is withdrawn, before the new set-up can send and confirm it. Asking whether the dead actor is one of the children was dropped: it adds nothing, and reads the whole set for each child.

**Cost.** None was measured.

**Test.** `FailuresIT.theChildrenThatARestartStopsAreNoSteps`, and `lab/finds/run dialect-1`.
