# connectors-13: a malformed change switched checking off

**Found by** the second examination of the clients and connectors, connectors-13.

**How it showed.** `"on": ""`, as from an unset variable, switched a rule off, and `fleet` with a node's name switched every node off. Both got 200.

**Cause.** The strict mapper refused only nulls, and kept Jackson's coercions. A fleet's name was ignored.

**Fix.** Every coercion fails, as do a number for an enum, a field given twice and text after the object. A fleet with a name gets 400.
An unknown field is still ignored: every known one is required, so a misspelt one is already refused.

**Cost.** None. **Test.** Nine rows of `ApiTest.namesTheCauseOfABadRequest`, and `lab/finds/run connectors-13`.
