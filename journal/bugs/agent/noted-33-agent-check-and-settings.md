# noted-33: `agent-check` passed a node whose settings it had not read

**Found by** reading the manual's limits.

**How it showed.** With classic remoting chosen by a substitution, it said that the node would be recorded.

**Cause.** It did not resolve `application.conf`, and took a value that it could not read for the default.

**Fix.** It resolves the file. It runs none of the application's code and has none of its options, so its answer now says which choices it has not checked.

**Cost.** One more line of output.

**Test.** `AgentCheckIT.saysWhyANodeWouldBeAGap`, seen failing.
