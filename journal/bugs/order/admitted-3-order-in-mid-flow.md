# A report names no assumption if unrecorded order enters in mid-flow (admitted-3)

**Found by** the audit of what the journal admits: [K6b](K6b-what-a-report-takes-on-trust.md) had left it out on purpose, while the README said the opposite.

**How it showed.** A handler waited for a latch, or an actor polled a table, and released only after the payment. 20 of 20 correct flows were reported with no assumption.

**Cause.** `no outside order` was named only if a root lay between the two events. No root was taken as proof that nothing came in, but any step can read a table.

**Fix.** `OutsideOrder` asks one question twice: with a root between the two events, as before, and with only the clocks. The second allows for their error, and covers
forward clauses, races and `unless`. A report that only the second names has `noRootBetween`, and pages as it did. [The decision](../../decisions/outside-order-and-paging.md) has the options.

**Cost.** Most true races now name the assumption, and count in `assumed_violations_total`. A `caused by` report may search for the order of matches in its window. That was not measured.

**Test.** `ReportContentTest.anOrderThatMayEnterInMidFlowIsNamedAndStillPages` and the two after it; `lab/finds/run admitted-3`. The verifier now demands the assumption for every earlier unordered match.
