# Two monitors gave up their votes behind a one-way cut

Found as history-3 by the examination that checked a record of clients' requests.

**How it showed.** Two monitors could call but not be called. The leader then died and the network was mended, and four connected monitors waited for the fifth.

**Cause.** A voter that could reach the leader and had heard nothing for 4 s ended its life, as a cure for a stuck sender. That gives up a vote, and only a leader that can call it can give it back.

**Fix.** The voter keeps its vote, and tells the leader (`Contact`). The leader calls it back and, if that works, makes a new connection to it. Only after four such rounds in 15 s, each
of which showed that a new vote could be had, does the life end. Voters with no leader also make a new connection to each other voter that begins to answer, since
gRPC and TCP back off for up to two minutes after a cut.

**Test.** `MajorityTest.votersThatCannotBeCalledKeepTheirVotes`.

**Cost.** A sender that is stuck for another cause than its connection is now cured after 15 s, and not 4 s.
