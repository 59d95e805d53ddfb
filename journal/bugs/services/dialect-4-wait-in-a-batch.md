# dialect-4: a wait in the function of `batch` is no cause of the batch

**Found by** the test of ordinary programs on Akka, Pekko and Scala 3.

**How it showed.** The seed function asked for a payment and waited for the ack. That gave 10 false reports of 10, and 10 silent misses. With the wait in a `map` before the stage, every verdict was right.

**Cause.** Read from the code. `StreamStage.grab` adds the element's causes to the group before the function runs, and the group's causes count as complete.

**Fix.** The group takes the causes that its element has once the function has run. An element that was left pending is in hand again while it seeds the next group. `groupBy` and `splitWhen` kept the causes from before their functions too, by reading, and got the same fix with no test of their own.

**Cost.** None was measured.

**Test.** The scene `element-waitsInGroups` of `OrderIT`, and `lab/finds/run dialect-4`.
