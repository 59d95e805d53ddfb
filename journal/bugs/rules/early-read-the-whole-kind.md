# What else a query's early read breaks (early-read-loss, early-read-wait)

A `persists` has the time of its confirmation, and a query may read the event before that. [Step windows](steps-after-an-early-read.md)
had been fixed for it, one seed at a time. This time we read every use of a trigger's clock, and built a scene for each.
`EarlyReadTest` has 20 scenes. 19 were seen to fail, and one was written together with its fix.

| How it showed | Cause | Fix |
|---|---|---|
| A chain lacked the steps from before the confirmation | `Ways` looked from the trigger's clock | `Key.futureBegins` is now the one place that says how early a future can begin |
| A needless gap if the counted actor moved in that time | So did `Steps.breakBetween` | The same |
| **False reports and silent misses** in all 12 scenes with a loss between the write and its confirmation | The window's losses were counted from the confirmation. And a read counted as possible only if one had been seen, though the loss may hold it | The window begins at the write. `Coverage.readEarlyBy` and `Persisted` allow for a read that is lost |
| **A false report** on a busy key (seed 150020033508) | The trigger rightly waited for the confirmation, but its walk had noted for good that nothing was related | No such note while a write is unconfirmed |
| **A false report** if the query read a later event of the same actor | Only the forward search knew that such a read follows the earlier `persists` | The wait and the backward walk know it too |
| **A false report** if a history begins with a `persists` | It discounted the losses between that write and its confirmation | The history begins at the write |
| **A silent miss** with skewed clocks (seed-167015002547) | The read's clock was lower than the write's, so it did not count as early | The clocks' error is allowed for |
| **A silent miss** if the confirmation is in the write's own slice, and past the frontier | Such a write is never listed as open, and its `persists` is not yet judged. This was our first guess for that seed. It was wrong there, and a scene then showed it to be a bug of its own | The trigger waits for it |

**Why the property test found only two of these.** Its ground truth has a `persists` at the write, so with `EARLY_READS` the verifier's
tolerance is as long as a confirmation can take. And its losses seldom both begin and end in so short a time. About 140,000 cases found two
of the eight, and reading the code found the other six.

**Cost.** A trigger that is a `persists` now counts a loss from the longest recent confirmation before it, which is milliseconds on a healthy journal.
Beside a lost node, a search from a `persists` can no longer end with "its future has no write".
