# rules-test-skips-capitals: `rules test FOLDER` skipped `b.TESTS` in silence

**Found by** a tester, as a lead.

**How it showed.** A failing test in such a file left the command's exit code at 0.

**Cause.** Endings were compared with their case.

**Fix.** They are compared without it.

**Tests.** `RuleCommandsTest`.
