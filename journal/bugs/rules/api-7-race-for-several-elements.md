# Only one key of a race finds its report (api-7)

**Found by** the test of the API and the commands.

**How it showed.** Two messages raced for 12 items. `reports --key` found the report for one of them.

**Cause.** Each item's key states the pair's report, with one id. The monitor's queue and the ledger kept only the first one's values.

**Fix.** The queue keeps statements with other values apart, and the ledger lists the stored report or suspect under those too. [The decision](../../decisions/one-report-for-many-keys.md) has the options.

**Cost.** Each key's statement now travels to the ledger, as the reports of any other clause do. Two rows for each further value.

**Test.** `SearchTest.eachKeyOfARaceFindsItsSuspectAndThenItsReportUntilThatIsDeleted`, `FindingsQueueTest.oneReportThatTwoKeysStateIsWrittenWithTheValuesOfBoth`; `lab/finds/run api-7`.
