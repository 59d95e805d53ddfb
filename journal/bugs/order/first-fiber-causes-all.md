# The first fiber that yielded caused all later ones (first-fiber-causes-all)

**Found by** a tester.

**How it showed.** A `message` link led from the first fiber of the JVM that ran `ZIO.yieldNow` to every later one: 10 wrong flows of 10.

**Cause.** Each `Resume` message gets its maker's past. ZIO has a constant one, which a static initialiser makes on whichever fiber first needs it.

**Fix.** That initialiser runs in a frame with no past (`RunsForNobody`). No other stamped class has a constant: cats-effect's `Pure` is stamped only at the calls that make a result.

**Tests.** `LibrariesIT.strangersStayStrangers`, which warms no library up, seen failing; `lab/finds/run first-fiber-causes-all`.

**Cost.** None for a message.
