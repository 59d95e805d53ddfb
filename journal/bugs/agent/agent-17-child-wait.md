# An application that waits for its children never exits (agent-17)

**Found by** the examination of the agent, agent-17.

**How it showed.** An application called `destroy()` on each of `ProcessHandle.current().children()` and waited for it. One child was the
agent's process, which ignores `SIGTERM` until the application has ended. Each waited for the other.

**Cause.** The agent put something among the application's children that the application had not started.

**Fix.** A hook takes that process out of what `children()`, `descendants()` and `allProcesses()` return in the application's JVM. The same mistake
was in the agent's threads: they were in the application's thread group, whose threads a launcher such as Maven's `exec:java` joins. They are now in the JVM's top group.

| Not chosen | Why |
|---|---|
| End the process some seconds after a `SIGTERM` | Ctrl-C and systemd signal both processes, so a slow graceful shutdown would get a gap. It is also started again, so a loop until no child is left never ends |
| Start it through a second process that exits | In a container the application is often process 1, and adopts the orphan |

**Test.** `ExitIT.theApplicationFindsNothingOfTheAgentsToWaitFor`.

**Cost.** An application that sums its children's memory no longer sees the agent's share. Another program, or a read of `/proc`, still finds the process.
A supervisor that waits for it before it ends the application would still wait for ever.
