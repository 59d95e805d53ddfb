# An old `monitors recover` forced a later recovery

Found as operator-3 by the examination of the operator's tools, and as review-2 by the review of the ledger.

**How it showed.** A cluster of six was recovered once. In a later outage three monitors started before their volumes were mounted. The cluster
went on from the two old disks with no operator, and the three then gave up their intact copies: 11 of 11 acknowledged reports were lost.

**Cause.** A monitor stored the operator's word as a bare list, and dropped it only when it entered a Raft group. One without a vote never does, and any
monitor's word counted for all.

**Fix.** Each monitor has a random number for its present outage, which is new whenever the process starts, finds a leader or enters a group. The word
(`Consent`) holds the numbers of the voters that were up, and counts only while every one of them still gives the same. The command reads the
number first and sends it along, so a request that was delayed into another outage is refused. A plain request is refused by a monitor that has just been paused.

The reports were lost for good only because the returning monitors deleted their copies. The ledger now notes the position that each forced recovery
went on from, and a copy that reaches past it is kept as `replaced-N/`, in the form of a backup. No message advises emptying a folder any more.

The second examination of the operator's tools read one more way round the operator. An empty disk that had accepted a proposal no longer counted as bad, so a forced recovery that
was interrupted went on later as an ordinary one, with no gap. Such a disk is now excused only if nothing has been added to the starting state that it accepted
(`aRecoveryThatACrashInterruptsMustBeForcedAgain`).

**Not chosen.** The review proposed to put the generation in the word. That is too weak: an outage can end by an ordinary election, in the same
generation, while the monitor that holds the word is paused.

**Tests.** `ForcedRecoveryTest`: `theOperatorsWordCountsForOneOutageOnly` and `aCopyThatHoldsMoreThanTheRecoveredClusterIsKeptAside`.

**Cost.** If a voter restarts in the middle of a forced recovery, the operator must run the command again. A kept copy takes disk until it is deleted. Ledger format 3.
