# dialect-3: an offer that replaces a waiting one takes its causes

**Found by** the test of ordinary programs on Akka, Pekko and Scala 3.

**How it showed.** `must be caused by` gave 20 false reports of 20, and its negation 20 silent misses. It shows on Pekko 1.7.0 and Akka 2.6.21. With a buffer of one, every verdict was right.

**Cause.** Not yet proved. Such a queue keeps its waiting offers in a buffer. It takes the old one out, which puts that one's causes in hand, and then adds the new one.

**Fix.** Whatever a source buffers in the callback that brings an element has that element's causes, whatever it has taken out meanwhile.

**Cost.** None was measured.

**Test.** The scene `element-replacedOffer` of `OrderIT`, and `lab/finds/run dialect-3`.
