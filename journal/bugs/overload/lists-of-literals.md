# press-3: beside rules with many literals, each edit stopped all checking

**Found by** the stress test.

**How it showed.** 190 rules each compared one field with 60 texts. No report came for 81 s after the first such message, and for over 100 s after an edit of another set.

**Cause.** `Ranges` tested every rule's condition at a sample of every range between all rules' constants: 22,800 ranges times 11,400 comparisons. It did so inside
linking, for each type of record and each version of the rules. It also kept a set of routes for each range.

**Fix.** A condition is tested only in the ranges between its own constants, and one sweep over all ranges applies the changes. Clauses that repeat a condition are tested
once. Types of record whose routes read the same places share the result. `RouteSets` keeps equal sets once, and at most 4 MB of them for a table. Beyond that, routes are
tried one by one, which gives the same answers. Routes with the same key are found by a map, and no longer pair by pair.

Keeping the tables across edits was weighed. The first message would still have stalled, and so would each restart.

**Cost.** None was seen. The longest time without a report is now 1 s after the first message and 2 s after the edit.

**Tests.** `ManyLiteralsTest`, both seen failing: six times the rules took 25 times the allocation, and ten kinds of actor nine times. `RouteTableTest` holds the
table against each route. No test fills the 4 MB. `lab/finds/run press-3`.
