# What else a query's early read breaks (early-read-loss, early-read-wait)

A `persists` has the time of its confirmation, and a query may read the event before that. [Step windows](steps-after-an-early-read.md)
had been fixed for it, one seed at a time. This time we read every use of a trigger's clock, and built a scene for each.
`EarlyReadTest` has 19 scenes. 18 were seen to fail, and one was written together with its fix.

| How it showed | Cause | Fix |
|---|---|---|
| A chain lacked the steps from before the confirmation | `Ways` looked from the trigger's clock | `Key.futureBegins` is now the one place that says how early a future can begin |
| A needless gap if the counted actor moved in that time | So did `Steps.breakBetween` | The same |
| **False reports and silent misses** in all 12 scenes with a loss between the write and its confirmation | The window's losses were counted from the confirmation. And a read counted as possible only if one had been seen, though the loss may hold it | The window begins at the write. `Coverage.readEarlyBy` and `Persisted` allow for a read that is lost |
| **A false report** on a busy key (seed 150020033508) | The trigger rightly waited for the confirmation, but its walk had noted for good that nothing was related | No such note while a write is unconfirmed |
| **A false report** if the query read a later event of the same actor | Only the forward search knew that such a read follows the earlier `persists` | The wait and the backward walk know it too |
| **A false report** if a history begins with a `persists` | It discounted the losses between that write and its confirmation | The history begins at the write |

**Why the property test found only one of these.** Its ground truth has a `persists` at the write, so with `EARLY_READS` the verifier's
tolerance is as long as a confirmation can take. And its losses seldom both begin and end in so short a time. About 100,000 cases found one
of the six, and reading the code found the other five.

**Cost.** A trigger that is a `persists` now counts a loss from the longest recent confirmation before it, which is milliseconds on a healthy journal.
Beside a lost node, a search from a `persists` can no longer end with "its future has no write".
