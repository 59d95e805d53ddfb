# A scoped fiber that ends before its fork has returned hides its race (quick-child-of-a-scope-is-joined)

**It is open,** and `lab/finds/run quick-child-of-a-scope-is-joined` is expected to fail.

**Found by** the find for [a forgotten join](forgotten-join-is-hidden.md), which kept missing one `forkScoped` flow in ten on crowded cores.

**How it shows.** Nobody joins the fiber, and yet its parent comes after the answer that it has waited for. In 150 such flows with an instant answer that happened 3 times, and once on 0.8.0. The find forces it by running the child on its parent's thread.

**Cause.** `forkIn` adds its finalizer after it has started the child. If the child's scope is closed by then, the finalizer runs at once, and interrupts the child. That is the same call as the application's own `interrupt`, which is a join.

| Considered, and not built | Why not |
|---|---|
| After a fiber has found a scope closed, let its next join take only the child's deeds | A second closer finds it closed too, and its next real join would lose its order: false reports |
| Look for `forkIn` on the stack in `interruptAs` | The lambda's name differs by compiler, every time-out would pay for the walk, and a child that has closed its scope and not yet ended would still be joined |

A hook inside `forkIn` itself could tell. `Outline` cannot yet move a call in an interface, which `ZIO` is.
