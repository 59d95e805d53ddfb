# A member that exited just after it registered left an open gap about a monitored peer (admitted-27)

**Found by** the test of the recorded limits. [tally-2](tally-2-monitored-peer-left-behind.md) had left it.

**How it showed.** A member's agent was slow to start, and the member exited as soon as it had registered. A gap on all rules then called its monitored peer one with no agent, until `nodes gone`.

**Cause.** A node with no cluster tag declared every peer unmonitored, until that peer's next frame.

**Fix.** It now keeps the tag and node that such a frame names, and compares them with its own tag as it registers. A peer of other monitors is declared then, even if it has gone meanwhile. One whose frames have no stamp is declared at once, as before.

| Not chosen | Why |
|---|---|
| Take the word back at the exit | A word in a node's last second counts as a peer that was left behind |
| Compare only at the next frame | A peer of other monitors that sends nothing more would never be declared |
| Let the monitors close the gap if a live node has that address | Nodes do not tell their addresses |

**Tests.** `PeerTest`, seen failing, and `lab/finds/run admitted-27`.

**Cost.** None once a node is registered.
