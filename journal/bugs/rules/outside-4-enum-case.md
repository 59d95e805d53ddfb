# No rule can name a Scala 3 enum's case with no parameters (outside-4)

**Found by** the test with programs in common styles.

**How it showed.** `Reply.Declined` missed 4 of 4 violations, and `Reply(name: "Declined")` left 8 of 8 correct flows unchecked.

**Cause.** Such cases share one anonymous class, and names were matched by class. The other cases had no `name`.

**Fix.** Every case has a `name`. A type's name that fits a case is marked so in the shape, with the field `case`, and the monitors compare that as they do a literal. Matching in the agent would need a reading for each instance, where all its tables are by class. `--classpath` accepts both forms.

**Cost.** One field for such a message, if a rule names a case. Agents of 0.6.0 still do not match it.

**Test.** `EnumCaseTest`, `ScalaApplicationTest.eachCaseOfAMixedScala3EnumHasItsName`; `lab/finds/run outside-4`.
