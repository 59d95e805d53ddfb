# In a flood, a reader heard of gaps after half a minute (gaps-wait-behind-reports, noted-52)

**Found** among 100 real JVMs, and shown on one machine by a tester of 0.8.0.

**How it showed.** 170 reports were stored a second, a reader got 0.6 MB a second, and a node froze. Neither `stream` nor `changes` had given its gap 32 s later.

**The cause.** The feed has one order. Only the overdue gap could come out of turn, and on `changes` only before it was stored.

**The fix,** and what it costs, is in [Fresh gaps pass the queue](../../decisions/gaps-pass-the-queue.md).

**A first fix was not enough.** It let gaps pass with their suspects, and those crowded each other out on `changes`.

**Tests.** `lab/finds/run gaps-wait-behind-reports`, and five cases of `FeedTest`.
