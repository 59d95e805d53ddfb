# What became of the agent's recorded limits

**The problem.** The journal and the manual held many limits of the agent that no test showed, and that the known issues did not list.

## Fixed under another id

| Row | Find |
|---|---|
| noted-10, noted-11, noted-12 | admitted-4 to admitted-8. A loss that the framework never publishes is no dead letter, and a call on `underlyingActor` is no message |
| noted-13 | admitted-9 |
| verdicts-5 | admitted-11 |
| edge-8 | admitted-12 |
| noted-14, rules-1b, gone-4 | admitted-13 to admitted-15 |
| agent-19 | admitted-16 |
| noted-16 | admitted-17. An ask that times out, or a wildcard that finds somebody, tells the application of no end |
| agent-5 | admitted-18. Two callbacks that are each given a reply still receive it twice, by the contract |
| agent-3 | admitted-19 |
| noted-35 | admitted-23 |
| noted-37 | admitted-2. A method that a rule names runs because the rule says so |

## Open, each with a test that fails

| Find | What it shows | Why it is not fixed |
|---|---|---|
| noted-36 | An exit took 4.4 s while the monitor was paused | Without the wait, a container's clean exit would lose its last records |
| agent-17b | The agent's process outlives a `SIGTERM` | [Obeying it](../bugs/agent/agent-17-child-wait.md) would give each slow shutdown a gap |
| noted-39 | An `allOf` that nobody reads keeps its asks' replies | A later read must still be their receive |
| turns-5b | The thread that first meets a namesake reads class files | Reading in the background would leave the first such messages under a gap |
| public-5b | Two long texts that were made to share their hash are equal. A search of 50 million found the pair | A stronger hash would make one text differ between old and new agents |

No fix was built for these.

## Not seen to break a promise

- **noted-38.** After a million named sends, the agent's process had 73 MB of its own, 12 MB shared and 19 MB of mapped files. The manual asks for 114 MB. It was not run under a container's limit, or with a full spool.
- **noted-40, noted-44, noted-45.** Ids in the clear, webhooks' addresses on disk, and a tunnel to a monitor with no TLS are as the manual says. That is from reading, and so is the race for a local port, which was not tried.
- **noted-41, noted-43** ask for features. noted-42 [is fixed](../bugs/security/noted-42-witness-was-an-admin.md).
