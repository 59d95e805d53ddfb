# noted-19: `runAfterEither` could follow the future that lost

**Found by** reading, after [the fix for callbacks with a value](either-passed-over.md).

**How it showed.** A scene had both futures completed between two of the agent's looks. The callback's past was sure, though nothing showed which had won.

**Cause.** With no value to tell them apart, the agent chose the first.

**Fix.** Such a tie gives an unknown past, unless the values differ. Two futures that were complete from the start are no tie, since the JDK takes the first.

**Cost.** A gap for verdicts that hang on such a race.

**Test.** `tie` in `SharedTaskApp`, which `OrderIT` runs. It was seen failing.
