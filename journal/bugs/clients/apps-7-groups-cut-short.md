# apps-7: `reports --groups` left out whole bugs

**Found by** the examination of the clients and connectors.

**How it showed.** After one report of one rule and 6,000 of another, `reports --groups --from T` showed one group of 5,000, and exited 0.

**Cause.** A search by key, actor or time counted only the latest 5,000 reports. The page guessed that from the total, and the command did not.

**Fix.** All are counted, 5,000 places at a time. A search by time walks each group's own index and reads no report. A note in the command would have been shorter, but its answer would still be wrong.

**Tests.** `GroupsTest`, seen failing, and `lab/finds/run apps-7`.

**Cost.** A search by key or actor now reads every report that fits, and one by time every place. It was not timed on a large store.
