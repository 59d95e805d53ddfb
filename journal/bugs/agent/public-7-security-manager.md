# public-7: under a security manager, one send made a field unreadable for good

**Found by** a program in the situation of a public bug report. Its policy grants everything, but the common pool's threads have no permissions under any security manager.
The first `Ship` was sent from one, and all 210 triggers of three rules were unchecked.

**Cause.** A hook reflected with the permissions of whichever thread first met a class, and the result was kept for all threads.

| Option | Result |
|---|---|
| Keep no failure in the caches | Each send from the common pool would still be a gap, and each static initializer that failed would stay failed |
| Weave every hook into `doPrivileged` | It costs each message, or else must know at the start whether a manager will ever be installed |
| **Take the agent's own permissions where something is learned** | Chosen. That is once for each class, and costs a message nothing |

The risk of that is a place that is left out, and the failing case showed only one. So the tests have `Auditor`, a manager that allows all
and prints each check that a hook makes outside `doPrivileged`, on any thread. Six test applications made such checks from 28 lines, and now from none.

**Left.** A method that a rule calls, such as `order.id()`, runs with its thread's permissions, as the application's own call would.

**Tests.** `PermissionsIT` keeps two of those applications, and `lab/finds/run public-7` has a real policy.
