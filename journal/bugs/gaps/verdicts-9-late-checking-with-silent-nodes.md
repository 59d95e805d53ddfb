# Records that did arrive were never checked (verdicts-8, verdicts-9)

**Found by** the examination of verdicts: verdicts-8 and verdicts-9.

**How it showed.** What a killed node's spool delivered stayed under its gap for good. And while any node was silent, no other node's late records were checked.

**Causes.** Late checking took `gone` to mean that no records had come, and dropped its copy. And every slice lacks a silent node, which stopped the late pass and put off its start.
The second would have become the rule, now that a removed member stays silent.

**Fix.**

- A late pass follows a node's end as it follows its return. Only a killed node's last second is taken to be lost for good.
- A node that has been silent for 15 s is *awaited*: its holes no longer stop a late pass, and the copy is kept after the pass in case it returns.
- A copy that only waits is *parked* when something else goes missing, and a fresh one is made. Otherwise each short pause would replay the whole silence of a node that died long ago.
- A gap is marked as checked late if only awaited nodes are lacking in its time. They have gaps of their own.

**Not chosen.** Skipping the pass for a gone node that sent nothing. A key's owner cannot tell: the ledger has no last watermark for it, and a slice's owner holds only some of its pieces.

**Test.** `LateDespiteSilenceTest`.

**Cost.** `nodes gone` makes the monitors go through the node's silence again in their spare time, as far as it is still in the log. A partition can hold two copies, and its checkpoints carry both.
With three or more separate silences the later ones share the oldest copy, so their late pass is longer than it need be.
