# A member without a vote is replaced before its archive is copied (shelf-3)

**Found by** the test of the fixes to stories and archives.

**How it showed.** Six monitors ran with `--archive-copies 1`, and the one without a vote was replaced. In two runs, 0 and 4 of 28 violations were then reported. With three copies, replacing three such members lost nothing.

**Cause.** `Membership.admit` dismisses such a member at once. Only removals and the replacements of voters wait for `Succession`.

**State.** Open. `lab/finds/run shelf-3` shows it. Its control passed once, and once gave 23 of 28 with a `near-skip` gap. That run was overloaded and may have mixed two builds, and its cause is not known.
