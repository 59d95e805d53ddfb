# Time that all monitors have lost

If all monitors are frozen with their clocks, only the agents know. [Windows that spanned the freeze were too long](../bugs/clocks/thaw-3-all-monitors-frozen.md).
The options were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| The monitors catch up with an agent | Verdicts would be exact. But with one node there is one witness, and a clock that leaps would shorten every window: false reports in place of that node's gap |
| The agent states the step as its error from then on | Over 500 ms, it would lose all its later records |
| The engine takes any large error for lost time | A frozen node would put other nodes' deadlines in doubt, which are rightly decided today |
| The agent tells how much was lost, and the engine allows for it between two events | Built. It can only turn "in time" into "unknown". What is late by the clocks was late in truth |

**It must outlast a single monitor's freeze.** That monitor can give a stale answer before it catches up. So the step counts only if it is still there 300 ms later.

**It must come before the verdicts.** After a freeze of a minute, the node's next batch is dated a minute ahead, and other nodes' events would be judged first. So the notice goes into the first batch that has not left, and batches wait for those 300 ms.
The first form allowed for a slew up to the answer's arrival, and so let the first tenth of the freeze leave untold. A ping bounds the offset at the time of its sending.

**Many nodes tell the same.** A slice counts the most that any one node tells, and slices add up. Nodes that tell it in different slices make the doubt wider than it need be.

**It counts for all nodes.** One that saw nothing may have shared the freeze. The price is that a node whose monotonic clock leaps ahead puts other nodes' windows in doubt, if they span that moment.
