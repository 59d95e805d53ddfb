# services-1d failed once beside a busy disk

**Found by** CI. The races of `kafka-plain` gave 19 reports and 21 suspects, where 30 reports are due. The run kept no gap's reason.

**Cause, inferred.** Thirteen checkouts were being deleted from the same disk just as its two JVMs started. A monitor that cannot write registers no node, so they would have run before they reached it.
A monitor that is stopped for 5 s at that moment gives exactly 19 and 21, with that reason. So the gap was right, and no product code changed.

**Wrong guess.** I first took it for an unknown past from the changes to libraries' pools, as in [housekeeping-made-suspects](../order/housekeeping-made-suspects.md). Thirty further runs on crowded cores had no suspect.

**Left.** The script begins its flows without waiting for its nodes to join, so any stall of some seconds can fail it.
