# vault-2: unused declaration ends a mute

**Found by** the test of the fix of hush-1-declaration.

**How it showed.** The upgrade ends a mute of 0.6.0 if a kind was declared there under the name of one of its clause's messages, and the rule was then switched off and on.

**Cause.** `OldRuleText` took every word of a clause for a kind, so a declaration under the name of a message looked like an edit of that clause.

**Fix.** Only a word before a verb, or in the list after `through`, is a kind. It still reads tokens and not the grammar, since an entry must do the same under every later one.

**Test.** `lab/finds/run vault-2`, and `OldRuleTextTest`.
