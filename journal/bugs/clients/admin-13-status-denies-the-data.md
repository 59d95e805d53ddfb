# admin-13: `status` said that a waiting cluster had no reports, nodes or rules

**Found by** the test of upkeep, admin-13.

**How it showed.** Four of five monitors were restarted, with 9 reports on their disks. `status` said "0 reports", "No application has connected" and "No rules are installed".

**Cause.** A monitor hides what its disk holds until it has caught up once. The command, the metrics and the page showed that blank view as any other.

**Fix.** The command says that these are not known, and the metrics and the page leave them out. In JSON the fields stay, since programs read them, and a null `checkedThrough` says that they are blank.

**Cost.** None.

**Test.** `StatusTest.aMonitorThatHasNotOpenedTheLedgerDeniesNothing`, seen failing, and `lab/finds/run admin-13`.
