# seen-2: a throw that the actor caught itself was a `fails`

**Found by** the examination of the agent's fixes. [The fix of apps-10](apps-9-failures-in-one-step.md) caused it.

**How it showed.** A classic actor overrides `aroundReceive` and catches what its handler throws. No supervisor hears of it, but `never Guard fails` was reported, 10 of 10.

**Cause.** The hook for throws in a recovery sat in the framework's own `aroundReceive`, which lies inside such an override.

**Fix.** That hook counts only a throw on a replayed event or a snapshot. Any other throw reaches the cell, unless the actor has caught it.

**Test.** `lab/finds/run seen-2`, which CI repeats, seen failing. `apps-10` still passes with every verdict decided. **Cost.** None.
