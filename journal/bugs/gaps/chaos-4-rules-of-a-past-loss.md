# A loss that was told late named only today's rules (chaos-4)

**Found by** the test of the whole cluster under faults.

**How it showed.** A JVM broke three rules before it reached a monitor. One was switched off and one renamed before it joined. Each of those had 20 violations with no report and no gap.

**Cause.** Five places named the rules that were on when a loss was told. An ended rule's own gap begins at `checkedThrough`, which had not waited for that JVM.

**Fix.** A `RuleEdition` also lists the rules that have ended, and the gaps of declared losses, of unread joins and of races beside an outage name those that were on in their time.
That includes other nodes' triggers of an ended clause that needs no order.

**Not chosen.** Keeping the ended clauses' windows in the ledger. It does not compile rules, and those that 0.6.0 stored would lack them anyway. Each monitor remembers the versions that it has compiled.

**Tests.** `NodeGapsTest.aLossThatIsToldLateNamesTheRulesOfItsTime`, and one each in `UnheardRacesTest` and `RulebookTest`.

**Cost.** A monitor that started after the edit has only the rule's name and times. If a JVM that ran before the edit joins then, that rule's gap is for all nodes, back to its installation.
Such a monitor knows of the last 256 removed rules, and flags no race of theirs beside an outage.
