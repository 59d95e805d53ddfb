# A story says `held` of a violation after an edit of layout (api-3)

**Found by** the test of the API and the commands.

**How it showed.** One space was added to a clause. 5 of 5 stories turned from `violated` to `held`.

**Cause.** The clause is kept, since its fingerprint is of tokens. But the story compared its text with the report's.

**Fix.** It compares their tokens, for suspects too. `clauseFingerprint` would be cheaper, but reports of 0.6.0 have none and would need the tokens anyway.

**Cost.** Two texts are split into tokens where a report of the same event and rule is spelt otherwise.

**Test.** `StoryTest.anEditOfLayoutKeepsTheVerdict`; `lab/finds/run api-3`.
