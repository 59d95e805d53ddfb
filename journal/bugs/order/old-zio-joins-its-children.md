# On ZIO 2.0, a parent's end hid a forgotten join (old-zio-joins-its-children)

**Found by** running the scenes for [a forgotten join](forgotten-join-is-hidden.md) on 2.0.22.

**How it showed.** A child that nobody joined got its answer before its parent ended, and the release after that end was held.

**Cause.** Before 2.1, a parent awaits even the children that have ended. That read their exits, which is a join.

**Fix.** Once a fiber has begun to interrupt its children, it overlooks the exits that it reads. Its `Group` has those children's deeds. That also closes the moment in 2.1 at which a child ends between the parent's look and its wait.

**Tests.** `agent/releases zio`, whose line for 2.0.22 no longer leaves three scenes out; `lab/finds/run old-zio-joins-its-children`.

**Cost.** A flag in each fiber.
