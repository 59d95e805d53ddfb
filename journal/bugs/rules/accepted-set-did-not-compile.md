# api-2: a set that was accepted, and that no monitor could compile

**Found by** the test of the clients.

**How it showed.** The set `payments` said `hash actor Customer`, and `docks` then declared that kind. `rules apply` said "Installed". Every monitor
logged a `RuleException` and stayed at "catching up". None of 10 violations was reported in 40 s.

**Cause.** `SetClashes` counted a `hash` as a mention of a kind in the set at hand, but not in the others. An edit compiles its own set last, and a monitor
takes the sets by name, so the two got different answers.

**Fix.** Both sides count the same mentions, and a `hash` is none. It binds every set anyway, and a declaration only adds actors to a kind, so nothing
that was hashed comes into the clear. An edit that would disturb another set's rules still needs `--restart-others`. `SetEditor` also compiles the sets in the
monitors' order before it stores them. If a stored set does not compile all the same, `status` names it and the cause.

Counting a `hash` on both sides was the obvious way. It lost because a cluster that has stored such a pair would stay stopped after its upgrade, and
one that had stored it under other names, and worked, would stop.

**Cost.** With several sets, an edit compiles them once more.

**Tests.** In `RuleSetsTest`, `setsThatAreAcceptedInOneOrderCompileInEveryOrder` and `aHashBindsAKindThatOnlyAnotherSetDeclares`, both seen failing.
`RulebookTest`, and `lab/finds/run api-2`.
