# commit-overtakes-callbacks: a reader of committed records did not follow the sends' callbacks

**Found by** a tester.

**How it showed.** A transaction's send had a callback that sent `Ack`. 20 of 20 readers were reported as not preceded by it.

**Cause.** The commit's writes were recorded as `commitTransaction` began, but the client sends the commit only after the callbacks.

**Fix.** A transaction counts its sends. The commit is written after all their callbacks' ends: by the committer if they have ended, and otherwise by a continuation of the commit, which the last callback's thread runs.

**Tests.** `KafkaIT`, and `lab/finds/run commit-overtakes-callbacks`.

**Cost.** Two short locks for each send in a transaction.
