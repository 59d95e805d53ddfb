# idiom-2: ordinary extractors put every rule on a send under a gap

**Found by** the comparison of ordinary programs before and after the agent's fixes.

**How it showed.** Four extractors left their command whole: one with an `unapply`, one with `andThen`, one with `Function.unlift`, and one that worked out its id with collections before `->`. After each cold shard's first command, none of 10 unrelated violations was reported. The gap said that `Release` had been sent inside `Capture`. Before [envelope-made's fix](envelope-made.md), all 40 were reported.

**Cause.** Read from the code. Whatever `Walk` cannot follow may be anything. It forgets the fields of a new `Some`, cannot enter a lambda, and can spend all its 64 calls on the id. The gap stays when the extractor has run and has left the command whole.

**State.** Open. `lab/finds/run idiom-2` shows it.
