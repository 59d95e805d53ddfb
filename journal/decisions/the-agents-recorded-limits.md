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

## Given a test, and then a file of their own

[noted-36](../bugs/agent/noted-36-the-exit-waits.md), [agent-17b](../bugs/agent/agent-17b-sigterm.md), [noted-39](../bugs/futures/noted-39-replies-kept-alive.md), [turns-5b](../bugs/agent/turns-5b-an-actor-read-class-files.md),
[public-5b](../bugs/rules/public-5b-texts-with-one-hash.md) and [close-1c](../bugs/futures/close-1c-a-task-with-a-roots-hash.md).

## Not seen to break a promise

- **noted-38.** After a million named sends, the agent's process had 73 MB of its own, 12 MB shared and 19 MB of mapped files. The manual asks for 114 MB. It was not run under a container's limit, or with a full spool.
- **noted-40, noted-44, noted-45.** Ids in the clear, webhooks' addresses on disk, and a tunnel to a monitor with no TLS are as the manual says. That is from reading, and so is the race for a local port, which was not tried.
- **noted-41, noted-43** ask for features. noted-42 [is fixed](../bugs/security/noted-42-witness-was-an-admin.md).
