# loft-2: remote miss with a hashed kind

**Found by** the test of tide-3's fix.

**How it showed.** With any `hash actor`, a peer's look-up of a name that never existed is unchecked once a JVM has been replaced at that address.

**Cause.** All paths of one depth share a group, and two different hashes counted as unknown, since the key might have changed between them.

**Fix.** Each record's role has the scheme by which ids were hashed, which covers the key. Under one scheme, two hashes are two names. Across an edit of `hash actor` or a new key they stay unknown.

**Test.** `lab/finds/run loft-2`, and `FoundGoneTest`.
