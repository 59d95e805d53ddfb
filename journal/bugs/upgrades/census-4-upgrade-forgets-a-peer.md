# An upgrade forgets a peer with no agent (census-4)

**Found by** the test of the fix of encore-1, which caused it.

**How it showed.** The only member with an agent exited while the monitor was stopped for the upgrade from 0.6.0. Its peer's gap closed, and 20 violations on that peer had neither a report nor a gap. A restart of 0.6.0 opens a gap for it, and so did the upgrade before that fix.

**Cause.** Read from the code. `PeerBook` starts empty and hears only of new batches, while the engines close the peer's old gap as abandoned.

**Fix.** The first entry of format 9 lists the peer of each such open gap, as one that no node watches. Its gap closes as soon as a node speaks of it.
The decision had named this case as a cost, and took it for too rare to matter. An upgrade is just when members are restarted.

**Cost.** An upgrade beside such a peer gives one more short gap. If the peer went in the second before the stop, an operator must close it.

**Tests.** `StoredPeersTest`, and `lab/finds/run census-4`.
