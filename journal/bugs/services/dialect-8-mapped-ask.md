# dialect-8: `through` does not pass a route's own callbacks

**Found by** the test of ordinary programs on Akka, Pekko and Scala 3.

**How it showed.** A route asked for a payment, mapped the future, and released in `onComplete`. Under `through Payment` that gave 10 false reports of 10, and its negation 10 silent misses, while `caused by` held. With no `map`, or inside an actor, every verdict was right. A linked request and a plain thread showed the same.

**Cause.** Read from the chain. The callback of `map` is a strand of a dispatcher's thread. It belongs to no actor, and holds neither of the two events, so `through` does not pass it.

**State.** Open. `lab/finds/run dialect-8` shows it.
