# After an edit of spacing, a pattern had "never matched" (edge-6)

**Found by** the examination of the edges of plain use (edge-6).

**How it showed.** `Pay(order: o)` matched, and was then edited to `Pay(order:o)`. `status` said that it had never matched.

**Cause.** Such an edit keeps the rule's counts, which name the matched patterns by their text, with its spacing. The engine compared them in the same way after a restart, for a report's `neverMatched`.

**Fix.** Both use `Pattern.isAmong`, which compares tokens. Nothing stored has changed.

**Tests.** `PatternTest`, and `lab/finds/run edge-6`.

**Cost.** None that was measured.
