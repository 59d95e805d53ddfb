# A silent node's peer with no agent gets no gap (ordeal-1)

**Found by** the test of the core under faults, from the code of late checking.

**How it showed.** A member's agent was paused for 30 s. Meanwhile a JVM with no agent joined its cluster, broke a rule 20 times and left. All the member's records then arrived. In two runs, none of the 20 violations had a report or a gap. With no pause, or with a peer that stayed, all lay under a gap.

**Cause.** Only the late pass reads the word of the peer. `GapBook.addLate` states a loss from a whole slice only if it reaches back or is a killed node's. The silence's gap covers the node's own losses, but names no other node. This was read from the code.

**State.** Open. `lab/finds/run ordeal-1` shows it.
