# Four checks that only the matrix runs had gone stale

**Found by** a part of `agent/matrix` before 0.8.0. None showed a wrong verdict.

| Check | Cause | Mend |
|---|---|---|
| `NamesIT` and `OmissionsIT` on Akka | Two copies of the scenes were on the class path. With over 1,000 classes the agent searches them later, and doubts a name meanwhile | One copy |
| `OrderIT` on Scala 3 | That compiler names a nameless class after the outermost one. So a chain names a nested stage of the application's by that outer class, **which is still so** | The test expects that name |
| `LeftOutIT`'s sixth planted fault | [It made a hook fail, and no random program showed it](../../decisions/records-only-where-order-branches.md#the-test) | A fixed program |
| `RandomOrderIT` without the hook `Complete` | The probe then has unknown pasts to record, which is a loss if the rules have not come yet | That loss is allowed, but only with a hook missing |

We first took the last for crowded cores, and then for an effect of the quicker probe. With rules that come 0.9 s late, the agent from before that change has the loss too, and a whole agent has none.

## What ran

The matrix did not run in full, for want of cores.

| Framework | JDK 17 | JDK 21 | JDK 25 |
|---|---|---|---|
| Pekko 1.7.0 | The build's own tests | `OrderIT` | `OrderIT`, `CallsIT` |
| Pekko 1.1.5 | | `OrderIT`, `NotesIT` | |
| Pekko 1.0.3 | `OrderIT` | | All |
| Akka 2.6.21 | `OrderIT` | All | |
| Pekko 2.0.0 | All that its jars allow | | The same |
| Scala 3 | All of `agent/scala-3` | | |

The four whole runs each failed one test of `FootprintIT`, for [a constant that was then moved](../../decisions/the-agents-packages.md). After the mends only the failed tests ran again, on Pekko 1.7.0 and 2.0.0 with JDK 17, and on Akka with JDK 21.
