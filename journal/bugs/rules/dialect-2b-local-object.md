# dialect-2b: an object inside a method gives its actor the outer class's kind

**Found by** the test of ordinary programs on Akka, Pekko and Scala 3.

**How it showed.** Rules on `Till`, a local object, gave 10 false reports of 10, and 10 silent misses. The catalog shows such an actor as `Main`.

**Cause.** Read from the code. The class is `Main$Till$2$`. `Authors.host` cuts the name at the digit, finds no `Main$Till`, and takes `Main`.

**Fix.** A lambda's host is the class that the JVM names before `$$Lambda`, whatever that is called. The same goes for a lambda in a local class of Java.

**Cost.** Such an actor's kind changes to the one that the manual gives it.

**Test.** `KindsIT.eachWayToMakeABuyerGivesThatKindAndHidesItsId`, and `lab/finds/run dialect-2b`.
