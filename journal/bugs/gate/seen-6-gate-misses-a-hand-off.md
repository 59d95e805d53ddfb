# The gate missed a job that handed over to its child (seen-6)

**Found by** the examination of the latest fixes to the agent and the gate (seen-6).

**How it showed.** A test left a job that waited by starting itself again in the background. `gate` passed before `--wait` was over, and the job then broke the rule.

**Cause.** The gate listed the processes, and then read each one's environment for its mark. A parent could end in between, with its child not in the list, and one empty look ended the wait.
The environment also cannot be read during an exec, or once a process has overwritten it to set its title.

**Fix.** `Offspring` lists again until no newly listed process has ended. It adds a second mark, which a process keeps through all of that: a random soft limit on a file's size, of over 2⁵⁹ bytes.
A subreaper would be exact, but Java 17 cannot ask for one. An inherited pipe is closed by Java and Python when they start a child.

**Tests.** `OffspringTest`, and `lab/finds/run seen-6`.

**Cost.** The command starts through `/bin/sh`, and sees that limit. If the caller has a limit already, or a process sets its own, the environment is the only mark.
A process with a cleared environment is now waited for too.
