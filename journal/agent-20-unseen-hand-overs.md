# agent-20: a `SubmissionPublisher` and a wait for a pool's end order nothing (open)

**Found in** the leads of the tester of the agent, while agent-19 was being fixed.

**How it shows.** A flow that passes through a publisher's buffer, or that waits with `awaitTermination`, is correct and is reported: 14 false reports in 20 verdicts.

**Cause.** Neither has a hook, and what follows them does not get an unknown past. No fix has been tried.

**Test.** `lab/finds/run agent-20`, expected to fail. Its control passes.
