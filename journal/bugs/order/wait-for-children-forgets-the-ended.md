# A wait for many fibers forgot those that had ended (wait-for-children-forgets-the-ended)

**Found by** a tester, for ZIO's `awaitAllChildren`, a scope's end and a parent's end. The generated test added cats-effect's `Supervisor`, a finalizer's adder and `Promise.isDone`.

**How it showed.** 10 false reports in 10 flows if the child ended before the wait began, and none if it ended after.

**Cause.** These libraries keep a list of the fibers that are alive, and wait only for those. A fiber that ends leaves the list, or is skipped, or has been collected from a weak set.

**Fix.** Each such list has a `Group`, in which a fiber leaves its past as it goes. The wait takes them all, as causes, since it would have if it had come earlier.

| Option | Why not |
|---|---|
| An unknown past after each such wait | Every parent's end is one, so each race after a `join` of a fiber with children would become a suspect |
| Take a child's end where the parent finds it dead | The parent's set is weak, so the answer would depend on the garbage collector |

**Tests.** `LibrariesIT.waitsAreNeverRaces`, of whose 323 programs 51 failed on 0.8.0; `lab/finds/run wait-for-children-forgets-the-ended`.

**Cost.** One record for each child at its parent's end, unless it has done nothing, and a weak entry for each scope. A group stops at about 65,000 members, and its waiter's past is then unknown.
