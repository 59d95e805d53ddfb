# A scoped fiber that ends before its fork has returned hides its race (quick-child-of-a-scope-is-joined)

**Found by** the find for [a forgotten join](forgotten-join-is-hidden.md), which kept missing one `forkScoped` flow in ten on crowded cores.

**How it showed.** Nobody joins the fiber, and yet its parent comes after the answer that it has waited for. In 150 such flows with an instant answer that happened 3 times, and once on 0.8.0. The find forces it by running the child on its parent's thread.

**Cause.** `forkIn` adds its finalizer after it has started the child. If the child's scope is closed by then, the finalizer runs at once, and interrupts the child. That is the same call as the application's own `interrupt`, which is a join.

**Fix.** A hook inside `forkIn` sees that call, now that `Outline` can move one in an interface. If the child itself has closed the scope that its forker has just added to, the forker takes nothing from it until that interrupt has returned. To know when that is, the hook maps the effect with a function that changes nothing.
The scope's end still takes the child's deeds, and a real `join` its whole past.

On the way it turned out that, before 2.1, a finalizer which is added to a closed scope did not follow that scope's closer. Now it does.

| Considered, and not built | Why not |
|---|---|
| After a fiber has found a scope closed, let its next join take only the child's deeds | A second closer finds it closed too, and its next real join would lose its order: false reports |
| Look for `forkIn` on the stack in `interruptAs` | The lambda's name differs by compiler, every time-out would pay for the walk, and a child that has closed its scope and not yet ended would still be joined |
| Overlook only the next read of the child's exit | Releases read it once or twice, or are called back |

**Tests.** `zio-forgottenJoin-quickChild-*` and `zio-finalizerOfAClosedScope` in `LibrariesIT.waitsAreNeverRaces`; `lab/finds/run quick-child-of-a-scope-is-joined`.

**Cost.** The interface `ZIO` is woven. The rest is paid only by such a fork.
