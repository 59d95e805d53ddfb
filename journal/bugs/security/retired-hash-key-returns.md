# The cluster took a replaced hash key again, and never took a new one rule by rule

**Found by** reading the journal's entry on upkeep-7, and by a tester of the operator's tools.

**How it showed.** A renewal can hand out the old key, if the new one was put in place by hand. The cluster then went back to that key at its next chance, though it may have been replaced for a leak. And an operator who switched the rules `off` and `on` one at a time, as the manual could be read, never got the new key taken.

**Cause.** The ledger took whichever key most live nodes had, and only in a change after which no rule remembered anything.

**Fix.** It keeps the fingerprints of the keys that it has replaced, and never takes one again. Agents with such a key send no hashed values, say so, and leave a gap. It also changes the key when a rule is switched on, if every rule has started afresh since the last node with the old key ended.

**Test.** `LedgerTest.aNewHashKeyIsTakenRuleByRuleAndTheOldOneNeverAgain`. **Cost.** A change of key that was a mistake cannot be undone, but by a third key. Keys that 0.8.0 has replaced are not known.
