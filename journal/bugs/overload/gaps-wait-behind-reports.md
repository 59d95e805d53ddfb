# In a flood, a reader heard of gaps after half a minute (gaps-wait-behind-reports, noted-52)

**Found** among 100 real JVMs, and shown on one machine by a tester of 0.8.0.

**How it showed.** 170 reports were stored a second, a reader got 0.6 MB a second, and a node froze. Neither `stream` nor `changes` had given its gap 32 s later.

**The cause.** The feed has one order. Only the overdue gap could come out of turn, and on `changes` only before it was stored.

**The fix,** and what it costs, is in [Fresh gaps pass the queue](../../decisions/gaps-pass-the-queue.md).

**What is left.** In one run on four cores, the slow `stream` had every gap within 9.1 s. The slow `changes` had the overdue gap after 4.3 s and the frozen node's after 3.9 s, but gaps with keys or suspects after 23.9 s.
By reading, the newest of those fill the 512 kB of each page again, and the older ones wait for their turn. A cursor that also says which gaps its reader has had would mend that. It was not tried.

**Tests.** Two cases of `FeedTest`. `lab/finds/run gaps-wait-behind-reports` is still expected to fail.
