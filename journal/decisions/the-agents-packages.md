# The packages of the recorder and the agent

**The recorder's packages lie in layers,** and `ArchitectureTest` refuses a circle: `base`, then `ring` and `fields`, then the recorder itself, which runs in the application.
Above it are the parts of the agent's process (`shipper.clock`, `spool`, `link`, `encode` and `recovery`), then `shipper`, and `launch`.

**The agent's packages still lie in circles.** By `jdeps`, 98 classes form one strongly connected component: most of `trace.core`, `trace.actors` and `trace.tasks`, with about a dozen of `streams`, `http` and `kafka`.
No move of files can part those. A `Frame` holds the actor, the task and the set-up that are running, and each of those opens frames. Waits and hand-overs ask whether they are in a stream.

| Option | Why not |
|---|---|
| One package for the three | Far more than the limit of 45 files |
| Interfaces in the core for what a frame holds | Casts and virtual calls on each message's path, for no gain but the drawing |

`AgentArchitectureTest` keeps the borders that do exist: nothing in `trace` uses a hook or the weaver, the core uses no library's package, and neither does the weaver, but for one graft of streams.
It reads the class files, since the agent must be on no class path.
