# A corrected `monitors replace` left the vote with the dead monitor

Found as upkeep-10 by a second examination of the operator's tools.

**How it showed.** After `replace A B`, B never started, and the operator ran `replace B C`. C became a member without a vote, and the dead A kept its own.

**Cause.** B had no vote to give, so its claim on A's was dropped with it.

**Fix.** C inherits the claim. **Test.** `MembershipTest`. **Cost.** None.
