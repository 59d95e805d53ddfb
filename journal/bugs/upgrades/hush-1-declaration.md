# A mute of 0.6.0 outlasts a changed declaration (hush-1-declaration)

**Found by** reading the fix of [hush-1](hush-1-new-mute-mutes-nothing.md).

**How it showed.** Under 0.6.0 a group was muted, an `actor` declaration that one of its rule's two clauses used was changed, and the rule was switched off and on. After the upgrade the mute silenced the new actors' reports.

**Cause.** The switch hides when the clause last changed, so the mute went by the clause's wording. A declaration is no part of that.

**Fix.** `OldDeclarations` reads the set's stored texts. A wording vouches for a clause only since the kinds that it names were last declared differently, and not beyond the oldest stored text.

| Other option | Why not |
|---|---|
| End the mute after any edit, or any changed declaration | An unrelated edit would bring hush-1 back |
| Compile the old texts | An entry must do the same under every later grammar |

**Cost.** The ledger's format is 10, and it has a small reader of old texts beside the compiler's.

**Test.** `QuietReportsTest.anOldMuteEndsWithADeclarationThatItsClauseUses`, seen failing. Its texts were placeholders, and are now real rules, with two cases in which the mute must last.
