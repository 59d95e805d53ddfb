# admitted-26: a misspelt filter gave every report

**Found by** the test of the stated limits, admitted-26.

**How it showed.** `keys=`, `Key=`, `rules=` and `until=` each gave all 20 reports, with a 200.

**Cause.** Each path read the names that it knew, and nothing looked at the others. `chains` and `keys` also took any word but `false` for true.

**Fix.** `KnownParameters` refuses, before the path runs, any name that this path does not take. One list for all paths would have let `gaps?rule=` pass.

**Cost.** A client that sends a needless parameter now gets a 400.

**Test.** `QueryTest.aParameterThatItsPathDoesNotTakeIsRefusedByName`, seen failing, and `lab/finds/run admitted-26`.
