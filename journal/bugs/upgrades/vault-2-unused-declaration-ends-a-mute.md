# vault-2: unused declaration ends a mute

**Found by** the test of the fix of hush-1-declaration. **Open**, with no fix finished.

**How it showed.** The upgrade ends a mute of 0.6.0 if a kind was declared there under the name of one of its clause's messages, and the rule was then switched off and on.

**Cause, from the code.** `OldRuleText.wordsOf` takes every word for a kind. The fix that brought this stays, since a silenced alert is worse.

**Test.** `lab/finds/run vault-2`, expected to fail.
