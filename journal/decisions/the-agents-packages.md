# The packages of the recorder and the agent

**Both lie in layers,** and `ArchitectureTest` refuses a circle in either.

The recorder has `base`, then `ring` and `fields`, then the recorder itself, which runs in the application.
Above it are the parts of the agent's process (`shipper.clock`, `spool`, `link`, `encode` and `recovery`), then `shipper`, and `launch`.

## The agent

**The problem.** 99 classes formed one strongly connected component, over seven packages. A `Frame` holds the actor, the task and the set-up that are running, and each of those opens frames.

**Our wrong guess** was that only interfaces on each message's path could part them, so we had excused the agent from the test.
A search showed otherwise. It put each class below a core of at most 44, in it or above it, and annealed the count of lines that pointed upwards. About twenty such references were left, and few were on a message's path.

| A reference upwards | Became |
|---|---|
| `Node.hookFailed` loses the running frame | `Frames.hookFailed`. That alone freed the stamps and the node |
| Tables of classes inside `Omissions`, `Routing` and `Tasks` | `Spellings`, `Routers` and `TaskOrigins`, below the core |
| `Lane.receive` falls back on `Arrivals` | `Arrivals.receive` tries the lane, which is inlined into it. The hook still makes one call |
| A spawn notes a freed name and a server's binding | Its hook does that |
| `Answers` and `Ending` know every way to be `Gone` | They record the two that they need |
| Waits and arrivals ask a stream's actor; a frame holds its `Absences` | Two interfaces, `RunsStream` and `Frame.Findings`. Only streams, and actors that have looked for another, reach them |
| A fetched `Element` pushes itself into a stage | `FetchedElements`, among the streams |

`trace.core` now has 44 files, and most of them still call each other. The package's own `package-info` lists the layers.

| Option | Why not |
|---|---|
| One package for all | Far more than the limit of 45 files |
| Interfaces for all that a frame holds | Casts and virtual calls on each message's path |

**What went wrong.** A constant was moved into `Noted`, which the JDK's futures are made to implement. It thereby showed among `CompletableFuture`'s public fields, and `FootprintIT` caught that.

**The price** is that members which were private to a package are now public, and the core has room for only one more file.
