# Edges of pools, publishers, timers and task scopes

**Found by** the examination of the agent's fixes, seen-4 and seen-5.

| What showed | Cause | Fix |
|---|---|---|
| False reports after `Subtask.get` | No hook | It is a read of a result |
| Silent misses after a scope's `join` that timed out | Every exit counted as a wait | Only a result or a subtask's failure does |
| False reports in `terminated()` | No hook, and the method is a subclass's | It is a continuation between the pool's last two states, after all tasks |
| False reports after another's `shutdown()`, and after `helpQuiesce` | No hook | The first shutdown comes before the end, and `helpQuiesce` is a wait |
| False reports after a publisher's call on the caller's own thread | The call had a strand of its own | The caller goes on after it |
| Silent misses after a refused `Timer.schedule` | The set-up was noted on entry | It is noted when the timer's queue takes the task |

**Tries that failed.** A hook that names `ThreadPoolExecutor` in its signature loads that class while it is woven, and blinds the node.
The first fix of `terminated()` left its caller unordered after it. Ordering every caller would hide races, so only a callback that sends or waits does.

**Tests.** `OrderIT`'s `terminated`, `shutDownByAnother`, `helpQuiesce`, `directPublisher` and `refusedByTimer` were seen failing. It also has `terminatedAtOnce`, and `taskScope` on JDK 25.
Only the script seen-4 covers the `join` that times out.
