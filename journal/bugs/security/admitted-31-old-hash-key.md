# `credentials` brought an old hash key back without a word (admitted-31)

**Found by** the test of the manual's limits. A new key was put in place by a rename, and the `agent` folder was later removed and made again.

**Cause.** The rename broke the hard link to the authority's copy, and the removal then deleted the new key's only copy there.

**Fix.** Nothing is left from which to restore the key, or to tell that it was changed. A rename would break a symbolic link too. A refusal would break the renewal that earlier manuals gave.
So the command says which key the folder got, and where to find the other. An agent with the wrong key already says so, and gives gaps.

**Test.** `CredentialsCommandTest`.
