# Switching on a rule that 0.1.0 stored put its whole past under a gap (tools-4)

**Found by** the examination of the operator's tools, tools-4.

**How it showed.** After the upgrade, `off rule` and `on rule` gave a gap from the rule's first installation.

**Cause.** A switch gives each clause a new beginning, but 0.1.0 stored no clauses. They took the rule's own time, which stays through switches.

**Fix.** The monitor names the stored clauses before it switches a rule on, as it did before an edit. The ledger cannot compile, and
a change to what its switch entry does would make two releases disagree about one log.

**Tests.** `MonitorBackendTest`, seen failing, and `lab/finds/run tools-4`.

**Cost.** One more version of the rules, once.
