# A voter that had missed two restarts could not vote

Found as history-4 by the examination that checked a record of clients' requests.

**How it showed.** One monitor was paused while two others restarted. The last two died, it resumed, and the three never elected a leader.

**Cause.** Each start gives a new Raft id. Ratis refuses a candidate that the voter's configuration lacks, and the voter's own log was too short to win. Raft itself says to vote
whatever the configuration, for just this case.

**Fix.** `Ballots` shows an unknown candidate to Ratis under the id of another voter, by preference its own earlier life's, and lets each id stand for one candidate in a term. Ratis still compares
the logs and stores the vote, so there is one vote in each term, and no old or empty disk gets one. A monitor also counts the live voters by the furthest copy's list before it gives up its life to regroup.

**Not chosen.** Keeping an id across restarts breaks the rule in [ledger-rejoin.md](../../decisions/ledger-rejoin.md). Catching up from a monitor that does not lead would need a second way to write Ratis's log.

**Test.** `MajorityTest.aVoterThatMissedTwoRestartsVotesForThoseWhoRestarted`. **Cost.** None.
