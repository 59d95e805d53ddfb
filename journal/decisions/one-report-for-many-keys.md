# One report for a race over many keys

**Problem.** Two messages that race for 12 items had one report, which one item found ([api-7](../bugs/rules/api-7-race-for-several-elements.md)). Only the last option was built.

| Option | Why not |
|---|---|
| Put the key into the id | The contract has one violation for a pair, and a stored report would come again under a new id |
| Work out all shared keys when the report is made | A key's owner has only its own elements, and cannot know whether another key's sequence or condition matched |
| Let the report gain each key | An acknowledged report may gain only late matches, and each gain would post it to the webhooks again |
| Let only the index gain it | Chosen |

So a search by one key can give a report whose `bindings` show another. The manual says so.
