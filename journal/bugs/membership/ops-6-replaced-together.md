# ops-6: replacing several monitors at once lost records

**Found by** the examination of the operator's tools, ops-6.

**How it showed.** `monitors replace` was given for all five, and the new ones were started together. 24 reports had cut chains, and a gap said that no monitor had kept some records. None had failed.

**Cause.** A monitor was dismissed as soon as its successor had the vote, which needs only the ledger. Its log, archive and checkpoints were then out of reach.

**Fix.** Each monitor tells its ledger on which members all copies were last whole (`WholeCopies`). The leader lets one successor at a time take a running monitor's vote, and only if none of those members has left since (`Succession`).
So a single replacement does not wait. In a cluster of one or two, the successor must itself have its copies. The successor of a dead monitor never waits. `steady` is false while a successor that runs is waiting.

**Not chosen.** Placing no copy on a monitor that is to leave would need one round of fetching and not five. It changes the placement of pieces, checkpoints and archives at once.

**Tests.** `SuccessionTest`, and `lab/finds/run ops-6`: 65 of 65 reported, with no cut chain and no gap.

**Cost.** Five replacements take five rounds of fetching. While checking is late nothing is fetched, and they wait.

## What the fix broke (anew-2, anew-3, fixed)

**Found by** the examination of these fixes.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| anew-2 | A lone monitor with a nearly full disk was never replaced | One of the copies that were awaited belonged on that disk | The successor of a monitor that is low on disk does not wait |
| anew-3 | A successor whose ledger port was blocked kept all others out | Each of its requests renewed its turn, and its own fetching was awaited | Another may take the turn after 15 s, and turns then double. A monitor that is out of touch with the ledger is not awaited |

**Tests.** Two more cases of `SuccessionTest`, and `lab/finds/run anew-2 anew-3`.

**Cost.** The fix of anew-2 lost records again, and [was narrowed](shift-2-leaving-with-the-only-copies.md).

`monitors remove` had the same fault: [ops-6b](ops-6b-removed-together.md).
