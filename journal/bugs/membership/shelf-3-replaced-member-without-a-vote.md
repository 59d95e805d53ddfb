# A member without a vote is replaced before its archive is copied (shelf-3)

**Found by** the test of the fixes to stories and archives.

**How it showed.** Six monitors ran with `--archive-copies 1`, and the one without a vote was replaced. In two runs, 0 and 4 of 28 violations were then reported. With three copies, replacing three such members lost nothing.

**Cause.** `Membership.admit` dismisses such a member at once. Only removals and the replacements of voters wait for `Succession`.

**Fix.** The replaced member stays, and is listed as `leaving`. The leader asks for its removal until that is granted, so it waits for just what `monitors remove` waits for. A successor that is itself replaced does so too, since it may have run for a while.

**Not chosen.** Letting the command wait, as a removal does. The new monitor would be admitted only afterwards, and its disk may be the only one with room for the copies.

**Cost.** The replacement takes as long as the copying. With 45 members, a further one is refused. Entries of ledger format 7 still dismiss at once.

**Tests.** `SuccessionTest.aReplacedMemberWithoutAVoteStaysUntilItsArchiveIsCopiedUnlessItIsDead`, and `lab/finds/run shelf-3`. Before the fix its control passed once, and once gave 23 of 28 with a `near-skip` gap. That run was overloaded and may have mixed two builds, and its cause is not known.
