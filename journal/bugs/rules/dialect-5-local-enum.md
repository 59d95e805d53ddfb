# dialect-5: a case of a local Scala 3 enum never matches

**Found by** the test of ordinary programs on Akka, Pekko and Scala 3.

**How it showed.** `never Dock receives Open` missed 5 violations of 5, with no gap. A case of an enum inside a trait or class was unreadable, both as a type and in a field.

**Cause.** Read from the code. `Constants` takes the companion's name to be the enum's with a dollar sign, but that of `Main$Order$1` is `Main$Order$3$`. It also lists only static fields, which the companion of an enum in a trait or class lacks.

**Fix.** Where no static field lists the cases, the name comes from the `productPrefix` of the case's own class, which only the compiler can have written. An enum whose companion is not known may have any case, so the monitors compare the name.

**Cost.** None was measured.

**Test.** `EnumCaseTest.soIsThatOfAnEnumInsideAMethod`, and `lab/finds/run dialect-5`.
