# An incident counted the triggers that another had left

**Found by** a tester of 0.8.0.

**How it showed.** A pause had been checked late. After a kill, its rows gained 206 "triggers left" for good, while their own screens said 0.

**Cause.** An incident counted whatever was unchecked in its rules and seconds. The kill had left matches that were opened during the pause.

**Fix.** It counts only the rules and seconds of its parts that name triggers and are not checked late. If another incident's such parts have one of those seconds too, the count is shown as "at most". To count by incident in the engine would be exact, but the ledger joins gaps into incidents only later.

**Test.** `BooksTest`.
