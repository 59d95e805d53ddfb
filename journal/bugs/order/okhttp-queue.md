# A call that OkHttp had queued got another call's past (okhttp-queue)

**Found by** a tester, from public bug reports.

**How it showed.** With eight calls at once, 21 false reports whose chains began at another customer's order, and 3 silent misses. The control, with no queue, failed once too.

**Cause.** Whoever called `execute` counted as a task's giver. OkHttp starts waiting calls from whichever thread finds room: that of a call that ends, or of another caller.

**Fix.** `Givers` gives such a task an unknown past. [The decision](../../decisions/whose-code-it-is.md) has its two tests. A call that its own caller starts keeps its past, and its reports.

**Tests.** The routes `unlisted-call` and `unlisted-inTurn` in `LibrariesIT.strangersStayStrangers`, seen failing; `lab/finds/run okhttp-queue`.

**Cost.** Verdicts that depend on the past of a queued call are gaps.
