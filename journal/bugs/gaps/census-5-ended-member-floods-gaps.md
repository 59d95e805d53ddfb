# A wrongly ended member gets a new gap every 2 s (census-5)

**Found by** the test of the fix of gale-1, which caused it.

**How it showed.** A member's agent was paused, and `nodes gone` ended its node. Within 45 s there were 22 incidents. Each lasted a second, and the second between two had no gap.

**Cause.** Read from the code. Each message from that node is a moment's loss, and a loss's gap closes after a second. Even an idle member sends about one a second.

**Fix.** Each such message makes a loss of the next 5 s, the time after which any node counts as silent. A member's own traffic then keeps up one gap.

**Cost.** A message of a node that is truly dead, received after its end, leaves 5 s in doubt.

**Tests.** `WronglyGoneTest.itsMessagesEveryFewSecondsAreOneGap`, and `lab/finds/run census-5`.
