# connectors-17: a strict gate passed a misspelt declaration

**Found by** the second examination of the clients and connectors, connectors-17.

**How it showed.** With `actor Cashier = class Tilll` and `never Cashier sends Ship`, a run in which `Till` shipped passed `gate --strict`.

**Cause.** `CatalogCheck` trusted every declared kind. A misspelt `name` or `path` passed in the same way.

**Fix.** Looking the class up in the catalog was the first idea, and is not enough: a declaration may name a supertype, a name or a path, and the catalog
has none of those. Only the agent knows whether a declaration fitted, so it now tells the catalog, as a sighting `KIND starts`. (The first try gave it no class, and the monitor dropped it as none of the application's.) After its run,
`gate` doubts each declared kind that the catalog lacks. `rules apply` checks a file that no agent has run, so it doubts only a class that resembles a known one.

**Cost.** One more line in the catalog for each declared kind. No format changed. `rules apply --strict` can wrongly refuse a supertype whose name is
close to that of a known class, and passes an edited declaration whose kind was seen under its old text.

**Test.** `GateIT.failsOnEachDeclaredKindThatFitsNoActor`, `CatalogCheckTest`, and `lab/finds/run connectors-17`.
