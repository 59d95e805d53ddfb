# An upgrade ended the mutes of bugs that pass a future

**Found by** a tester of the operator's tools, on 0.8.0.

**How it showed.** A bug behind `ask(...).thenApply(...)` was muted under 0.7.0. After the upgrade all its reports alerted, in a new group.

**Cause.** A mark holds for a shape: the trigger's last six causes. Those include the records of callbacks, which each agent writes in its own way.

**Fix.** A group notes the format under which it began. A mark on an earlier group also holds for a later one if that could have been it (`OldShapes`): the application's own events agree as far as the old shape shows them. Callbacks, completions and tasks between them do not count, nor do causes beyond where the old chain broke off, nor what a thread did before its send.

| Other option | Why not |
|---|---|
| Leave callbacks out of every shape | It changes every such group's id, and the old marks still show only what their six events did |
| Compare all marks in that way | A mute would spread to bugs that the same release tells apart |
| Let a shorter new chain match | A chain that a loss has cut could be any bug's |

**Tests.** `OldMarksTest`, and `lab/finds/run upgrade-ends-mutes`.

**Cost.** A report is unpacked once more if its rule has such a mark. If two old groups differed only in callbacks and one was muted, their new group is muted. A mark that is made after the upgrade, on a new group of an old agent's reports, can still end when that agent is replaced.
