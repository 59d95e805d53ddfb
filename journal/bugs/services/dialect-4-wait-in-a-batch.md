# dialect-4: a wait in the function of `batch` is no cause of the batch

**Found by** the test of ordinary programs on Akka, Pekko and Scala 3.

**How it showed.** The seed function asked for a payment and waited for the ack. That gave 10 false reports of 10, and 10 silent misses. With the wait in a `map` before the stage, every verdict was right.

**Cause.** Read from the code. `StreamStage.grab` adds the element's causes to the group before the function runs, and the group's causes count as complete.

**State.** Open. `lab/finds/run dialect-4` shows it.
