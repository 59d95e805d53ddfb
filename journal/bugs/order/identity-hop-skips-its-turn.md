# A hop by `Function.identity` did not follow its executor's earlier tasks (identity-hop-skips-its-turn)

**Found by** a tester, as a lead. After `thenApplyAsync(Function.identity(), single)`, ten of ten correct flows were reported. With `x -> x` none was.

**Cause.** Only a callback of the application's follows the earlier tasks of an executor with one thread. The JDK's function only handed its input on.

**Fix.** The future that such a hop completes also gets a send which comes after those tasks, and is not caused by them.

| Option | Why not |
|---|---|
| Count the function as the application's | It would receive an ask's reply, and a `pipeTo` after it would be a second send |
| The same for every library's callback | The framework's own callbacks on such a dispatcher would each cost records |

**Tests.** `oneThread-*-identity` in `OrderIT`, which failed without the fix, and the find.
