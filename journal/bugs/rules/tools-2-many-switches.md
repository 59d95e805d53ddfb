# Many switches stopped all checking, with no gap (tools-2)

**Found by** the examination of the operator's tools, tools-2.

**How it showed.** 40 rules of a file of 200 were switched off in turn. `checkedThrough` stood still for over 40 s, and 30 violations of another rule had neither a report nor a gap.

**Cause.** Every version was compiled, and each compiled the file again for every earlier version since `checkedThrough`, to find the rules that had ended.
The engines' time waits for the latest version, so each switch made the next one dearer. The leader's gap waited for it too.

**Fix.**

- `Rulebook` keeps the last text that it compiled, and carries the ended rules from one version to the next. Of the versions that wait, only the last becomes an edition.
  So a monitor that runs also no longer depends on the ledger keeping only 64 earlier versions.
- The engines' time moves up to the last moment at which their edition was the latest, so a stream of changes cannot hold it still.
- `RulesInForce` takes the rules of the leader's gap from the ledger. A clause that is not compiled yet is taken to reach back to its installation.

**A second cause.** With all 199 rules switched, 16 at a time, `checkedThrough` was still up to 9 s old. Each change wrote the ledger's 64 earlier versions again,
text and all. A version whose time is checked now keeps only its number, time and key. The same run then took 17 s in place of 47, and the age was at most 3 s.

**Tests.** `RulebookTest`, `WatchdogTest` and `EarlierRulesTest`, seen failing, and `lab/finds/run tools-2`, where `checkedThrough` was at most 2 s old.

**Cost.** A gap that opens during a compilation can be wider than the new clauses' windows need.
