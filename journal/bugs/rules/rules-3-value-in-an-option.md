# rules-3: a field named `value` inside an `Option` was read as something else

**Found by** the examination of the rule language, rules-3.

**How it showed.** For an `Option[Hazard]`, `hazard.value` gave the object's name and not its number: 10 of 10 misses, and 10 false reports.

**Cause.** A path looked inside a wrapper only if the wrapper lacked the name, and `scala.Some` has a field `value` of its own.

**Fix.** The content's own `value` comes first. If it has none, `value` still means the content, so `truck.value.plate` works as before. The class path check
follows the same order. **Cost.** None measured.

**Test.** The rows `fee.value` and `hazard.value` of `ScalaApplicationTest`, seen failing, and `lab/finds/run rules-3`.
