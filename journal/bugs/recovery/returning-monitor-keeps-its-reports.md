# A replaced monitor kept acknowledged reports to itself

**Found by** a tester of the operator's tools, on 0.8.0.

**How it showed.** An empty monitor took a lost one's place in a recovery. The lost one returned and was admitted without a vote. None of the 18 reports that only it had came back, and nothing said so.

**Cause.** What was given up was only looked for when a store was exchanged for a copy, and a member without a vote copies nothing.

**Fix.** The state that such a member follows has the cluster's `Forks`, and its supervisor compares its own store with them (`Replica.keepIfGivenUp`). `compared-M` keeps it from handing the same in at each start. While a monitor holds something that it has yet to hand in, every monitor's `status` says so.

**Tests.** `RandomRecoveryTest`, and `lab/finds/run returning-monitor-keeps-its-reports`. **Cost.** One look at a file's name in each of the supervisor's steps.
